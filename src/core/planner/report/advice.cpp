#include "core/planner/report/advice.h"

#include <algorithm>
#include <cmath>

#include "core/planner/run/best_bitrate.h"
#include "core/planner/run/planner_memory.h"

namespace layercast::inline planner {
namespace {

// Of a typical segment.
double decode_time(Scenario scenario, const PlannedRun& run) {
  scenario.budget = run.policy().budget;
  double ns = 0;
  const Allocation allocation = over_whole_budget(run.allocation(0), run.block(), scenario.budget);
  for (const DecodeCost& cost : decode_costs(scenario, allocation)) ns += cost.ns;
  return ns;
}

}  // namespace

std::optional<CheaperDecoding> cheaper_decoding(const Planner& planner,
                                                const Assessment& assessment) {
  constexpr double kMuchFaster = 1.25;
  // Further above the smallest budget, one or two percent more change little. Nor do they where
  // sizes vary, since most segments then have slots to spare.
  constexpr double kNearSmallest = 1.05;
  Planner::Memory& memory = planner.memory();
  const Scenario scenario = as_assumed(planner.scenario());
  if (!assessment.feasible || scenario.coding.scheme != Scheme::kAuto ||
      !scenario.coding.packets.empty() || !memory.problem().is_steady() ||
      scenario.budget > kNearSmallest * assessment.min_budget.value_or(0)) {
    return std::nullopt;
  }
  const double now = decode_time(scenario, memory.run());
  for (const double more : {1.005, 1.02}) {
    const auto budget = static_cast<std::uint32_t>(std::ceil(more * scenario.budget));
    if (budget > memory.problem().largest_budget()) break;
    const std::optional<CertifiedRun> larger =
        best_bitrate(memory.search().smallest, memory.search().peak, {scenario.spread_ms}, budget);
    const double then = larger ? decode_time(scenario, *larger->run) : 0;
    if (then > 0 && now >= kMuchFaster * then) return CheaperDecoding{budget, now / then};
  }
  return std::nullopt;
}

std::optional<SingleMode> best_single_mode(const Planner& planner) {
  // What the tables first guess is within this factor of the truth, from one mode to another.
  constexpr double kPlausible = 1.1;
  constexpr double kRounding = 4;
  Scenario scenario = planner.memory().assumed();
  const SlotOrder& order = planner.memory().search().smallest.policy.tables->order();
  std::vector<double> guesses;
  for (std::size_t mode = 0; mode < scenario.modes.size(); ++mode) {
    scenario.coding.modes.assign(scenario.video.layers(), mode);
    guesses.push_back(first_policy(Problem(scenario), order).budget);
  }

  std::optional<SingleMode> best;
  for (std::size_t mode = 0; mode < guesses.size(); ++mode) {
    if (guesses[mode] > kPlausible * std::ranges::min(guesses) + kRounding) continue;
    scenario.coding.modes.assign(scenario.video.layers(), mode);
    const std::optional<std::uint32_t> budget = min_budget(scenario);
    if (budget && (!best || *budget < best->min_budget))
      best = {static_cast<std::uint8_t>(mode), *budget};
  }
  return best;
}

}  // namespace layercast::inline planner
