#include "core/planner/run/planner_memory.h"

#include <algorithm>
#include <string>

#include "core/planner/report/prediction.h"
#include "core/planner/run/best_bitrate.h"

namespace layercast::inline planner {
namespace {

// With the slots that the run leaves idle, as far as these sizes have use for them.
Policy with_room_for(Policy policy, const LayerSizes& sizes) {
  const std::uint32_t wanted = policy.most_slots_for(sizes);
  if (std::min(wanted, policy.budget) <= policy.most_slots) return policy;
  policy.most_slots = wanted;
  return policy.at_budget(policy.budget);
}

Allocation allocation_in(const Policy& policy, const Block& block, const LayerSizes& sizes) {
  return over_whole_budget(allocate(policy, block, sizes, split_slots(policy, sizes)), block,
                           policy.budget);
}

}  // namespace

Planner::Memory::Memory(const Scenario& scenario, const FixedSpread& fixed, std::string_view hint,
                        std::uint32_t rival)
    : given_(scenario),
      fixed_(fixed),
      rival_(rival),
      assumed_(as_assumed(scenario)),
      problem_(assumed_) {
  if (!hint.empty()) hinted_ = parse_decision(hint, problem_);
}

Planner::Memory& Planner::Memory::without_margin() {
  if (given_.plan_for <= given_.promise) return *this;
  return *without_margin_.get([&] {
    Scenario scenario = given_;
    scenario.plan_for = scenario.promise;
    return std::make_unique<Memory>(scenario, fixed_, "");
  });
}

const Planner::Memory::Budgets& Planner::Memory::budgets(const OnBudget& tell) {
  return budgets_.get([&] {
    const SmallestBudget smallest = smallest_budget(problem_, fixed_, rival_, tell);
    return Budgets{smallest, peak_budget(smallest)};
  });
}

const Planner::Memory::Rival& Planner::Memory::best_rival() {
  return best_rival_.get([&] {
    Rival best;
    if (!given_.coding.packets.empty()) return best;
    std::uint32_t fewest = std::min(rival_, budgets().accepted().slots().value_or(~0U));
    for (const Restriction& restriction :
         restrictions_of(assumed_, budgets().smallest.policy.tables->order())) {
      auto memory = std::make_unique<Memory>(restriction.applied_to(given_), fixed_, "", fewest);
      if (!memory->budgets().accepted().fits(fewest - 1)) continue;
      fewest = memory->budgets().accepted().policy.budget;
      best = {restriction, std::move(memory)};
    }
    return best;
  });
}

std::optional<std::uint32_t> Planner::Memory::least_accepted() {
  return (best_rival().memory ? best_rival().memory->budgets() : budgets()).accepted().slots();
}

std::optional<std::uint32_t> Planner::Memory::min_slots() {
  const std::optional<CertifiedRun>& run = leanest();
  return run ? run->policy().budget : least_accepted();
}

const Planner::Memory::Search& Planner::Memory::own_search(const Progress& progress) {
  return own_search_.get([&] {
    constexpr std::string_view kTask = "planning";
    const std::uint32_t budget = given_.budget;
    progress(kTask, 0, 2);
    Search found{budgets([&](std::uint32_t slots) {
      progress("planning, at " + std::to_string(slots) + " slots", 0, 2);
    })};
    progress(kTask, 1, 2);
    if (!given_.coding.packets.empty()) {
      std::tie(found.with_own_packets, found.certified) = with_own_packets(found.smallest, fixed_);
    } else {
      // A budget that has no certificate all the same lies below the one that it was to be.
      while (found.accepted().fits(budget)) {
        found.certified = best_bitrate(found.smallest, found.peak, fixed_, budget);
        if (found.certified) break;
        if (problem_.is_steady() || !found.peak.fits(budget))
          found.smallest = certified_budget(found.smallest.policy, budget + 1, rival_);
        found.peak = peak_budget(found.smallest, budget + 1);
      }
    }
    progress(kTask, 2, 2);
    return found;
  });
}

const Planner::Memory::Search& Planner::Memory::search(const Progress& progress) {
  return search_.get([&] {
    Search found = own_search(progress);
    if (const Rival& rival = best_rival(); rival.memory) {
      const Search theirs =
          found.certified ? Search{rival.memory->budgets()} : rival.memory->own_search();
      if (theirs.accepted().fits(found.accepted().slots().value_or(~0U) - 1))
        found.restricted = {theirs.smallest, theirs.peak};
      if (theirs.certified) {
        found.certified = theirs.certified;
        found.restriction = rival.restriction;
      }
    }
    if (found.least().accepted().slots() == least_accepted()) found.leanest = leanest();
    if (!found.certified && best_effort_may_pass()) {
      found.certified = certified_best_effort(
          best_effort_.get([&] { return short_of_promises(found, given_.budget); }));
      found.restriction = for_best_effort_.restriction;
      if (found.certified && given_.budget < found.min_slots().value_or(~0U))
        found.leanest = found.certified;
    }
    return found;
  });
}

std::optional<std::uint32_t> Planner::Memory::Search::peak_slots() const {
  const Problem& problem = smallest.policy.problem();
  if (problem.is_steady()) return min_slots();
  return (problem.scenario().shed_peaks && !problem.is_steady() ? *this : least()).peak.slots();
}

// The promises without their margin if that fits, or else for the run's mean if that does.
Policy Planner::Memory::short_of_promises(const Budgets& found, std::uint32_t budget) {
  const Budgets& eased = &without_margin() == this ? found : without_margin().budgets();
  if (const Rival& rival = without_margin().best_rival();
      rival.memory && !eased.accepted().fits(budget)) {
    if (const std::optional<CertifiedRun> run = rival.memory->own_search().certified) {
      for_best_effort_ = {rival.restriction, std::make_unique<Memory>(
                                                 rival.restriction.applied_to(given_), fixed_, "")};
      return run->policy().for_problem(for_best_effort_.memory->problem());
    }
  }
  for (const auto& [budgets, needed] : {std::pair(&eased, &eased.accepted()),
                                        {&found, &found.smallest},
                                        {&eased, &eased.smallest}}) {
    if (!needed->fits(budget)) continue;
    if (const auto run = best_bitrate(budgets->smallest, budgets->peak, fixed_, budget))
      return run->policy().for_problem(problem_);
  }
  return best_effort(found.smallest, budget);
}

// On a rough channel the slots of one plan may fall better than those of all that a search tried.
// So the plan that a refusal would show gets a certificate of its own. Where sizes vary, such luck
// evens out over their plans.
bool Planner::Memory::best_effort_may_pass() const {
  const bool is_only_an_offer = rival_ != ~0U;
  return !is_only_an_offer && given_.coding.packets.empty() && problem_.is_rough() &&
         problem_.is_steady();
}

std::optional<CertifiedRun> Planner::Memory::certified_best_effort(const Policy& policy) {
  if (policy.problem().scenario().protect == Protect::kGroup)
    return certified_once(policy, budgets().smallest.policy.tables->allowed());
  return certified_once(policy, std::vector(given_.groups.size(), 1 - given_.plan_for));
}

// From the least accepted budget down, for as long as the best effort passes. That is worth its
// time only in few slots, and a restriction's best effort is known only at the scenario's budget.
const std::optional<CertifiedRun>& Planner::Memory::leanest() {
  return leanest_.get([&] {
    constexpr std::uint32_t kFewSlots = 500;
    std::optional<CertifiedRun> found;
    std::uint32_t slots = least_accepted().value_or(0);
    if (!best_effort_may_pass() || slots > kFewSlots || without_margin().best_rival().memory)
      return found;
    for (; slots > 1; --slots) {
      std::optional<CertifiedRun> run =
          certified_best_effort(short_of_promises(budgets(), slots - 1));
      if (!run) break;
      found = std::move(run);
    }
    return found;
  });
}

const Policy& Planner::Memory::policy() {
  if (hinted_) return hinted_->policy;
  const Search& found = search();
  if (found.certified) return found.certified->policy();
  if (found.with_own_packets) return *found.with_own_packets;
  return best_effort_.get([&] { return short_of_promises(found, given_.budget); });
}

const Decision& Planner::Memory::decision() {
  return hinted_ ? *hinted_ : decision_.get([&] {
    const Search& found = search();
    return Decision{
        .policy = policy(),
        .restriction = found.certified ? found.restriction : for_best_effort_.restriction,
        .min_budget = found.min_slots(),
        .peak_budget = found.peak_slots(),
        .successes_when_sent = successes_when_sent(settled(), run())};
  });
}

const PlannedRun& Planner::Memory::run() {
  return *run_.get([&] {
    if (!hinted_ && search().certified) return search().certified->run;
    return std::make_shared<const PlannedRun>(policy(), problem_.classes());
  });
}

const Scenario& Planner::Memory::settled() {
  return settled_.get([&] {
    Scenario scenario = given_;
    const Spread spread = fixed_.edge_percent ? given_.spread() : policy().tables->order().spread;
    scenario.spread_ms = spread.ms;
    scenario.spread_edge = spread.edge_percent;
    return scenario;
  });
}

bool Planner::Memory::foresaw(const LayerSizes& sizes) const {
  return std::ranges::count(problem_.classes(), sizes, &SizeClass::sizes) > 0;
}

Allocation Planner::Memory::allocation(const LayerSizes& sizes) {
  if (policy().most_slots < given_.budget && !foresaw(sizes)) {
    const Policy roomy = with_room_for(policy(), sizes);
    return allocation_in(roomy, roomy.block(), sizes);
  }
  // Planning the strata first fills nearly all of the tables that any segment will ask for.
  const Block& block =
      block_.get([&] { return PlannedRun(policy(), policy().tables->strata()).block(); });
  return allocation_in(policy(), block, sizes);
}

std::optional<Allocation> Planner::Memory::certified_alone(const LayerSizes& sizes) {
  Policy start = policy();
  if (!keeps_promises() || (!own_search().certified && search().is_below_least())) {
    // That policy has eased the promises, so only its slots are taken.
    start = search().smallest.policy.with_order(policy().tables->order());
    start.budget = policy().budget;
    start.most_slots = policy().most_slots;
  }
  const Problem only = start.problem().with_only(sizes);
  const std::optional<CertifiedRun> found = certified_for(only, with_room_for(start, sizes));
  if (!found) return std::nullopt;
  return over_whole_budget(found->run->allocation(0), found->run->block(), given_.budget);
}

bool is_insisted_on(const Scenario& scenario) {
  return scenario.best_effort || !scenario.coding.packets.empty();
}

}  // namespace layercast::inline planner
