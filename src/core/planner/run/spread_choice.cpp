#include "core/planner/run/spread_choice.h"

#include <algorithm>

#include "core/planner/run/bisection.h"
#include "core/planner/run/code_choice.h"
#include "core/planner/run/prices.h"

namespace layercast::inline planner {
namespace {

// From 0 up to, but not including, `longest`: a twentieth of a segment apart, and wider past a
// segment.
std::vector<std::uint32_t> shorter_spreads(std::uint32_t longest, std::uint32_t segment_ms) {
  constexpr std::uint32_t kSteps = 15;
  const std::uint32_t step = std::max(std::min(longest / kSteps, segment_ms / 20), 1U);
  std::vector<std::uint32_t> spreads;
  for (std::uint32_t ms = 0; ms + step / 2 < longest;
       ms += step * std::max(ms / step / kSteps * 2, 1U))
    spreads.push_back(ms);
  return spreads;
}

// Whether it keeps the promises with some slots left for faster codes.
bool leaves_room(Policy policy) {
  constexpr double kRoomForCodes = 0.015;
  if (policy.problem().scenario().coding.scheme == Scheme::kAuto)
    policy.budget -= static_cast<std::uint32_t>(policy.budget * kRoomForCodes);
  policy.goal = Goal::kPromises;
  return seems_enough(policy.for_neediest());
}

}  // namespace

Policy with_least_spread(const Policy& policy, const FixedSpread& fixed) {
  constexpr double kAsWell = 1.002;
  const std::uint32_t widest = widest_spread_ms(policy.problem(), fixed);
  if (fixed.ms || widest == 0 || !policy.each_segment) return policy;
  Policy chosen = policy;
  Forecast best = settle_prices(chosen);
  // If it does as well as the best, it is chosen.
  const auto serves = [&](std::uint32_t ms) {
    SlotOrder order = policy.tables->order();
    order.spread = {ms, ms > 0 ? order.spread.edge_percent : 0};
    Policy tried = chosen.with_order(order);
    if (!tried.has_own_packets && !leaves_room(tried)) return false;
    const Forecast forecast = settle_prices(tried);
    if (forecast.ratio > std::max(best.ratio * kAsWell, 1.0) ||
        1 - forecast.missed < (1 - kMeasuredTolerance) * (1 - best.missed)) {
      return false;
    }
    best.missed = std::min(best.missed, forecast.missed);
    chosen = std::move(tried);
    return true;
  };

  // On a rough channel, the smallest budget may be that of no spread.
  if (widest > policy.tables->order().spread.ms) serves(widest);
  const std::vector<std::uint32_t> spreads =
      shorter_spreads(chosen.tables->order().spread.ms, policy.problem().scenario().segment_ms);
  if (!spreads.empty() && !serves(0))
    last_for_which(std::ssize(spreads), 0,
                   [&](std::size_t index) { return serves(spreads[index]); });
  return chosen;
}

}  // namespace layercast::inline planner
