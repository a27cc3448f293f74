#include "core/planner/run/planner_memory.h"

#include <algorithm>
#include <string>

#include "core/base/parallel.h"
#include "core/planner/report/prediction.h"
#include "core/planner/run/best_bitrate.h"
#include "core/planner/run/code_choice.h"
#include "core/planner/run/longer_turns.h"
#include "core/scenario/cap.h"

namespace layercast::inline planner {
namespace {

bool is_unrestricted(const SmallestBudget& way) {
  return way.policy.problem().restriction() == Restriction();
}

std::optional<std::uint32_t> slots_of(const std::optional<CertifiedRun>& run) {
  return run ? std::optional(run->policy().budget) : std::nullopt;
}

std::optional<CertifiedRun> by_luck(const Policy& policy, std::span<const double> allowed) {
  return in_any_turns(policy,
                      [&](const Policy& tried) { return certified_within(tried, allowed); });
}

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

const SmallestBudget& Planner::Memory::Budgets::own() const {
  return *std::prev(std::ranges::partition_point(ways, is_unrestricted));
}

const SmallestBudget& Planner::Memory::Budgets::least() const {
  const SmallestBudget& fewest = *std::ranges::min_element(ways, {}, &SmallestBudget::need);
  return fewest.slots() == own().slots() ? own() : fewest;
}

std::optional<std::uint32_t> Planner::Memory::Search::min_slots() const {
  return slots_of(leanest);
}

std::optional<std::uint32_t> Planner::Memory::Search::peak_slots() const {
  return &budgets.peak() == &budgets.own() ? min_slots() : budgets.peak().slots();
}

Planner::Memory::Memory(const Scenario& scenario, const FixedSpread& fixed, std::string_view hint,
                        std::uint32_t most)
    : given_(scenario),
      fixed_(fixed),
      most_(most),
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

const std::vector<SmallestBudget>& Planner::Memory::smallest(bool sheds_peaks,
                                                             const OnBudget& tell) {
  return smallest_[sheds_peaks ? 1 : 0].get([&] {
    // Unless the scenario asks for it, shedding is only a way to make do with its budget.
    const std::uint32_t most = sheds_peaks && !given_.shed_peaks ? given_.budget : most_;
    const bool is_asked_for = sheds_peaks || !given_.shed_peaks || !has_peaks();
    return smallest_budgets(problem_, {.fixed = fixed_,
                                       .sheds_peaks = sheds_peaks,
                                       .most = most,
                                       .tries_restrictions = is_asked_for,
                                       .tell = is_asked_for ? tell : nullptr});
  });
}

Planner::Memory::Budgets Planner::Memory::budgets_with(bool shed_peaks, const OnBudget& tell) {
  const std::size_t searches = shed_peaks && has_peaks() ? 2 : 1;
  in_parallel(searches, threads_for(given_.budget),
              [&](std::size_t index) { smallest(index == 1, tell); });
  Budgets found;
  for (std::size_t index = 0; index < searches; ++index)
    std::ranges::copy(smallest(index == 1), std::back_inserter(found.ways));
  std::stable_partition(found.ways.begin(), found.ways.end(), is_unrestricted);
  return found;
}

// A budget that has no certificate all the same lies below the smallest, which is then sought anew.
std::optional<CertifiedRun> Planner::Memory::spend(Budgets& budgets, std::uint32_t budget) const {
  for (SmallestBudget& way : budgets.ways) {
    if (!way.fits(budget)) continue;
    if (auto found = best_bitrate(way, budgets.peak().slots(), fixed_, budget)) return found;
    way = certified_budget(way.policy, budget + 1);
  }
  return std::nullopt;
}

bool Planner::Memory::has_room(bool shed_peaks) {
  return std::ranges::any_of(budgets_with(shed_peaks).ways, [&](const SmallestBudget& way) {
    return way.fits(given_.budget) && promises_alone(way, given_.budget);
  });
}

const Planner::Memory::Search& Planner::Memory::search(const Progress& progress) {
  return search_.get([&] {
    constexpr std::string_view kTask = "planning";
    progress(kTask, 0, 2);
    Search found{budgets_with(given_.shed_peaks, [&](std::uint32_t slots) {
      progress("planning, at " + std::to_string(given_.stated(slots)) + " slots", 0, 2);
    })};
    progress(kTask, 1, 2);
    if (!given_.coding.packets.empty()) {
      std::tie(found.policy, found.certified) = with_own_packets(found.budgets.own(), fixed_);
    } else if (const std::optional<CertifiedRun> dense = spend(found.budgets, given_.budget)) {
      found.certified = with_faster_codes(*dense);
      found.policy = found.certified->policy();
    } else {
      const std::optional<CertifiedRun> eased = with_eased_promises(given_.budget);
      found.is_best_effort = true;
      found.policy = eased ? eased->policy() : best_effort(budgets().own(), given_.budget);
      if (may_be_lucky()) found.certified = by_luck(found.policy, allowed(found.policy));
      if (found.certified) {
        found.certified = with_faster_codes(*found.certified, allowed(found.policy));
        found.policy = found.certified->policy();
      } else if (eased) {
        found.policy = with_faster_codes(*eased).policy();
      }
    }
    const SmallestBudget& least = found.budgets.least();
    found.leanest = least.slots() == budgets().least().slots() ? leanest() : least.certified;
    if (found.is_best_effort && found.certified && given_.budget < found.min_slots().value_or(~0U))
      found.leanest = found.certified;
    if (std::optional<CertifiedRun> cut = leanest_when_cut()) found.leanest = std::move(cut);
    progress(kTask, 2, 2);
    return found;
  });
}

// The promises without their margin if that fits, or else for the run's mean if that does.
std::optional<CertifiedRun> Planner::Memory::with_eased_promises(std::uint32_t budget) {
  Budgets eased;
  Budgets shedding;
  side_by_side(
      threads_for(budget), [&] { eased = without_margin().budgets(); },
      [&] { shedding = budgets_with(true); });
  if (std::optional<CertifiedRun> run = spend(eased, budget)) return run;
  if (std::optional<CertifiedRun> run = spend(shedding, budget)) return run;
  Budgets both = without_margin().budgets_with(true);
  return spend(both, budget);
}

// On a rough channel the slots of one plan may fall better than those of all that a search tried.
// So the plan that a refusal would show gets a certificate of its own. Where sizes vary, such luck
// evens out over their plans.
bool Planner::Memory::may_be_lucky() const {
  return given_.coding.packets.empty() && problem_.is_rough() && !has_peaks();
}

std::vector<double> Planner::Memory::allowed(const Policy& policy) {
  if (policy.problem().scenario().protect == Protect::kGroup)
    return budgets().own().policy.tables->allowed();
  return std::vector(given_.groups.size(), 1 - given_.plan_for);
}

// Luck is followed down for as long as it lasts. That is worth its time only in few slots.
const std::optional<CertifiedRun>& Planner::Memory::leanest() {
  return leanest_.get([&] {
    constexpr std::uint32_t kFewSlots = 500;
    std::optional<CertifiedRun> found = budgets().least().certified;
    while (may_be_lucky() && slots_of(found) > 1U && slots_of(found) <= kFewSlots) {
      const std::uint32_t fewer = found->policy().budget - 1;
      const std::optional<CertifiedRun> eased = with_eased_promises(fewer);
      const Policy tried = eased ? eased->policy() : best_effort(budgets().own(), fewer);
      std::optional<CertifiedRun> lucky = by_luck(tried, allowed(tried));
      if (!lucky) break;
      found = std::move(lucky);
    }
    return found;
  });
}

void Planner::Memory::share_most_cut(const std::shared_ptr<Memory>& cut) {
  most_cut_.get([&] { return cut; });
}

std::optional<CertifiedRun> Planner::Memory::leanest_when_cut() {
  if (!given_.video.capped || !given_.video.cap) return std::nullopt;
  Memory& cut = *most_cut_.get(
      [&] { return std::make_shared<Memory>(with_cap_tightened(given_), fixed_, ""); });
  if (cut.given_.video.cap->slots >= given_.video.cap->slots) return std::nullopt;
  return cut.leanest();
}

std::optional<std::uint32_t> Planner::Memory::min_slots() {
  const std::optional<std::uint32_t> for_the_mean =
      given_.shed_peaks && has_peaks() ? smallest(true).back().slots() : std::nullopt;
  if (!for_the_mean) return slots_of(leanest());
  // The peak budget matters only if it is lower, which the tables mostly rule out.
  const BudgetRequest lower{
      .fixed = fixed_, .most = *for_the_mean - 1, .tries_restrictions = false};
  return smallest_budgets(problem_, lower).back().slots().value_or(*for_the_mean);
}

RangeSet Planner::Memory::served_segments() const {
  RangeSet served = given_.planned_segments();
  for (const StruckSegments& struck : struck_by_planned_events(given_))
    served = served.without(struck.segments);
  return served;
}

const Decision& Planner::Memory::decision() {
  return hinted_ ? *hinted_ : decision_.get([&] {
    const Search& lean = on_leanest_bearers().search();
    return Decision{policy(), lean.min_slots(), lean.peak_slots(),
                    successes_when_sent(settled(), run(), attendance())};
  });
}

const PlannedRun& Planner::Memory::run() {
  return *run_.get([&] {
    if (!hinted_ && search().certified) return search().certified->run;
    return std::make_shared<const PlannedRun>(policy(), policy().classes());
  });
}

const Prediction& Planner::Memory::prediction() {
  return *prediction_.get([&] {
    const CertifiedRun known = search().certified.value_or(CertifiedRun());
    const bool is_made = known.prediction && !attendance() &&
                         run().policy().problem().restriction() == Restriction();
    return is_made ? known.prediction
                   : std::make_shared<const Prediction>(
                         predict(assumed_, run(), known.findings, attendance()));
  });
}

const Scenario& Planner::Memory::settled() {
  return settled_.get([&] {
    Scenario scenario = given_;
    const Spread spread = fixed_.edge_percent ? given_.spread() : policy().tables->order().spread;
    scenario.spread_ms = spread.ms;
    scenario.spread_edge = spread.edge_percent;
    if (lacks_bearers(given_)) scenario.coding.modes = policy().problem().scenario().coding.modes;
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
  const Block& block = block_.get([&] { return PlannedRun(policy(), policy().strata()).block(); });
  return allocation_in(policy(), block, sizes);
}

Policy Planner::Memory::policy_for_any_size() {
  Policy start = policy();
  if (search().is_best_effort) {
    // That policy has eased the promises, so only its slots are taken.
    start = search().budgets.own().policy.with_order(policy().tables->order());
    start.budget = policy().budget;
    start.most_slots = policy().most_slots;
  }
  return start;
}

std::optional<Allocation> Planner::Memory::certified_alone(const LayerSizes& sizes) {
  constexpr std::size_t kMostKept = 256;
  {
    const std::lock_guard lock(alone_mutex_);
    if (const auto known = alone_.find(sizes); known != alone_.end()) return known->second;
  }
  const std::optional<CertifiedRun> found =
      certified_for(sizes, with_room_for(policy_for_any_size(), sizes));
  std::optional<Allocation> alone;
  if (found) {
    alone =
        if_whole(over_whole_budget(found->run->allocation(0), found->run->block(), given_.budget));
  }
  const std::lock_guard lock(alone_mutex_);
  if (alone_.size() == kMostKept) alone_.clear();
  alone_.emplace(sizes, alone);
  return alone;
}

bool Planner::Memory::keeps_promises_in(const LayerSizes& sizes) {
  if (!foresaw(sizes) || !keeps_promises()) return certified_alone(sizes).has_value();
  const bool is_only_for_the_mean = has_peaks() && !policy().each_segment;
  return !is_only_for_the_mean || is_certified_as_sent(policy(), sizes);
}

std::optional<Allocation> Planner::Memory::if_whole(Allocation allocation) const {
  const auto is_short = [](const LayerAllocation& layer) {
    return layer.packets > 0 && layer.packets < layer.source_packets;
  };
  if (!given_.coding.packets.empty() && std::ranges::any_of(allocation.layers, is_short))
    return std::nullopt;
  return allocation;
}

bool has_room_for(const Scenario& scenario) {
  return Planner::Memory(scenario, {scenario.spread_ms}, "", scenario.budget)
      .has_room(scenario.shed_peaks);
}

bool is_insisted_on(const Scenario& scenario) {
  return scenario.best_effort || !scenario.coding.packets.empty();
}

}  // namespace layercast::inline planner
