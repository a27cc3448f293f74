#include "core/planner/run/first_search.h"

#include <algorithm>
#include <cmath>

#include "core/planner/probability/chance.h"
#include "core/planner/run/allowance.h"
#include "core/planner/run/segment_plan.h"
#include "core/planner/search/bisection.h"
#include "core/planner/search/code_choice.h"
#include "core/scenario/source.h"

namespace layercast::inline planner {
namespace {

// From 0 up to, but not including, `longest`: a twentieth of a segment apart, and wider past a
// segment.
std::vector<std::uint32_t> shorter_spreads(std::uint32_t longest, std::uint32_t segment_ms) {
  constexpr std::uint32_t kSteps = 15;
  const std::uint32_t step =
      std::max(std::min(longest, longest_spread_ms(segment_ms, segment_ms)) / kSteps, 1U);
  std::vector<std::uint32_t> spreads;
  for (std::uint32_t ms = 0; ms + step / 2 < longest;
       ms += step * std::max(ms / step / kSteps * 2, 1U)) {
    spreads.push_back(ms);
  }
  return spreads;
}

// How well a spread serves the first three priorities.
struct Merit {
  bool is_as_good_as(const Merit& best) const {
    constexpr double kRiskTolerance = 0.02;
    return is_certified >= best.is_certified &&
           log_risk <= std::max(portable_log(kRiskAimedAt), best.log_risk) + kRiskTolerance &&
           delivered >= (1 - kMeasuredTolerance) * best.delivered;
  }

  bool is_certified = false;
  double log_risk = 0;
  double delivered = 0;
};

// Also makes the best design at this spread the start's rich one.
Merit explore(const Scenario& scenario, const LayerSizes& sizes, WarmStart& start,
              const FirstGuess* guess) {
  constexpr std::size_t kDraws = 16;
  SegmentSearch segment(scenario, sizes, start, scenario.budget);
  const Evaluation& plain = segment.plain_design(guess);
  Crowd crowd(scenario, segment.search().slots(), batches_for(segment.search().slots(), kDraws, 1),
              2);
  const Worth worth = segment.is_certified() ? crowd.bitrate(sizes, plain.layers)
                                             : crowd.targets(sizes, plain.layers);
  const Merit merit{segment.is_certified(), plain.log_risk(),
                    Crowd::delivered(worth, crowd.outcomes(plain.layers))};
  start.rich = plain.design;
  return merit;
}

}  // namespace

WarmStart first_search(const Scenario& scenario, RunBudget& needed, const FixedSpread& fixed,
                       const Progress& progress) {
  constexpr std::string_view kTask = "choosing the spread";
  // A shorter spread must leave this share of the budget to cheaper codes.
  constexpr double kRoomForCodes = 0.015;

  const Problem& problem = needed.problem();
  WarmStart widest{needed.lean(), needed.lean().design, needed.allowed(),
                   risk_curves(problem, needed.lean(), needed.allowed()), needed.most_slots()};
  const auto is_enough = [&] { return needed.slots().value_or(~0U) <= scenario.budget; };
  if (is_enough() && !needed.accepts(scenario.budget)) needed.raise_above(scenario.budget);

  const LayerSizes sizes = layer_sizes(scenario, needed.limiting_segment());
  Merit best = explore(scenario, sizes, widest, &needed.guess());
  const bool has_own_packets = !scenario.coding.packets.empty();
  if (fixed.ms || (!is_enough() && !has_own_packets)) return widest;

  // The start at another spread, if that does as well as the best.
  const auto start_at = [&](std::uint32_t ms, Merit& merit) -> std::optional<WarmStart> {
    WarmStart start = widest;
    start.rich.spread = {ms, ms > 0 ? widest.rich.spread.edge_percent : 0};
    start.lean.design.spread = start.rich.spread;
    if (!has_own_packets) {
      start.lean = fewest_slots(problem, start.lean.design, start.lean.watched);
      const double room = scenario.coding.scheme == Scheme::kAuto ? kRoomForCodes : 0;
      if (start.lean.slots > std::max((1 - room) * scenario.budget, widest.lean.slots))
        return std::nullopt;
    }
    merit = explore(scenario, sizes, start, nullptr);
    if (!merit.is_as_good_as(best) ||
        (!has_own_packets && !fits_run(problem, start.lean, scenario.budget, start.most_slots))) {
      return std::nullopt;
    }
    return start;
  };

  Merit merit;
  if (const std::uint32_t longest = widest_spread(problem, fixed).ms;
      longest > widest.rich.spread.ms) {
    if (std::optional<WarmStart> start = start_at(longest, merit)) {
      widest = *std::move(start);
      best = merit;
    }
  }
  const std::vector<std::uint32_t> spreads =
      shorter_spreads(widest.rich.spread.ms, scenario.segment_ms);
  WarmStart chosen = widest;
  const auto serves = [&](std::int64_t index) {
    progress(kTask, spreads.size() - index, spreads.size());
    const std::optional<WarmStart> start = start_at(spreads[index], merit);
    if (start) chosen = *start;
    return start.has_value();
  };
  if (!spreads.empty() && !serves(0))
    last_for_which(static_cast<std::int64_t>(spreads.size()), 0, serves);
  progress(kTask, spreads.size(), spreads.size());
  return chosen;
}

}  // namespace layercast::inline planner
