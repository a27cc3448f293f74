#include "core/planner/run/planner_memory.h"

#include "core/planner/report/prediction.h"
#include "core/planner/run/best_bitrate.h"

namespace layercast::inline planner {

Planner::Memory::Memory(const Scenario& scenario, const FixedSpread& fixed, std::string_view hint)
    : given_(scenario), fixed_(fixed), assumed_(as_assumed(scenario)), problem_(assumed_) {
  if (!hint.empty()) hinted_ = parse_decision(hint, problem_);
}

const Planner::Memory::Search& Planner::Memory::search(const Progress& progress) {
  return search_.get([&] {
    constexpr std::string_view kTask = "planning";
    progress(kTask, 0, 2);
    Search found{smallest_budget(problem_, fixed_)};
    found.peak = peak_budget(found.smallest);
    progress(kTask, 1, 2);
    if (!given_.coding.packets.empty()) {
      std::tie(found.policy, found.certified) = with_own_packets(found.smallest, fixed_);
    } else if (found.smallest.slots().value_or(~0U) <= given_.budget) {
      found.certified = best_bitrate(found.smallest, found.peak, fixed_, given_.budget);
      if (!found.certified) {
        found.smallest = certified_budget(found.smallest.policy, given_.budget + 1);
        found.peak = peak_budget(found.smallest);
      } else if (!found.certified->policy().each_segment && found.peak.slots <= given_.budget &&
                 found.peak.slots) {
        found.peak.slots = given_.budget + 1;
      }
    }
    if (given_.coding.packets.empty())
      found.policy = found.certified ? found.certified->policy() : best_effort(found.smallest);
    progress(kTask, 2, 2);
    return found;
  });
}

const Policy& Planner::Memory::policy() { return hinted_ ? hinted_->policy : search().policy; }

const Decision& Planner::Memory::decision() {
  return hinted_ ? *hinted_ : decision_.get([&] {
    const Search& found = search();
    return Decision{found.policy, found.smallest.slots(), found.peak.slots,
                    successes_when_sent(settled(), run())};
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

Allocation Planner::Memory::allocation(const LayerSizes& sizes) {
  // Planning the strata first fills nearly all of the tables that any segment will ask for.
  const Block& block =
      block_.get([&] { return PlannedRun(policy(), policy().tables->strata()).block(); });
  return over_whole_budget(allocate(policy(), block, sizes, split_slots(policy(), sizes)), block,
                           given_.budget);
}

std::optional<Allocation> Planner::Memory::certified_alone(const LayerSizes& sizes) {
  const Problem only = problem_.with_only(sizes);
  const std::optional<CertifiedRun> found = certified_for(only, policy());
  if (!found) return std::nullopt;
  return over_whole_budget(found->run->allocation(0), found->run->block(), given_.budget);
}

bool is_insisted_on(const Scenario& scenario) {
  return scenario.best_effort || !scenario.coding.packets.empty();
}

}  // namespace layercast::inline planner
