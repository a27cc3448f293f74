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

// Judges orders of slots on all of the run's strata, under the limits that they will be planned
// with.
class OrderJudge {
 public:
  explicit OrderJudge(const Policy& policy)
      : neediest_(policy.problem().with_only(policy.tables->strata().front().sizes)),
        is_steady_(policy.problem().is_steady()),
        policy_(policy),
        best_(settle_prices(policy_)) {}

  const Policy& policy() const { return policy_; }

  // If it does as well as the best, it becomes the policy's.
  bool serves(const SlotOrder& order) {
    constexpr double kAsWell = 1.002;
    Policy tried = policy_.with_order(order);
    if (!tried.has_own_packets && !leaves_room(is_steady_ ? tried : tried.for_only(neediest_)))
      return false;
    const Forecast forecast = settle_prices(tried);
    if (forecast.ratio > std::max(best_.ratio * kAsWell, 1.0) ||
        1 - forecast.missed < (1 - kMeasuredTolerance) * (1 - best_.missed)) {
      return false;
    }
    best_.missed = std::min(best_.missed, forecast.missed);
    policy_ = std::move(tried);
    return true;
  }

 private:
  // Whether it keeps the promises with some slots left for faster codes.
  static bool leaves_room(Policy policy) {
    constexpr double kRoomForCodes = 0.015;
    if (policy.problem().scenario().coding.scheme == Scheme::kAuto)
      policy.budget -= static_cast<std::uint32_t>(policy.budget * kRoomForCodes);
    policy.goal = Goal::kPromises;
    return seems_enough(policy);
  }

  Problem neediest_;
  bool is_steady_;
  Policy policy_;
  Forecast best_;
};

}  // namespace

Policy with_least_spread(const Policy& policy, const FixedSpread& fixed) {
  const std::uint32_t widest = widest_spread_ms(policy.problem(), fixed);
  if (fixed.ms || widest == 0 || !policy.each_segment) return policy;
  OrderJudge judge(policy);
  const auto serves = [&](std::uint32_t ms) {
    SlotOrder order = policy.tables->order();
    order.spread = {ms, ms > 0 ? order.spread.edge_percent : 0};
    return judge.serves(order);
  };

  // On a rough channel, the smallest budget may be that of no spread.
  if (widest > policy.tables->order().spread.ms) serves(widest);
  const std::vector<std::uint32_t> spreads = shorter_spreads(
      judge.policy().tables->order().spread.ms, policy.problem().scenario().segment_ms);
  if (!spreads.empty() && !serves(0)) {
    last_for_which(static_cast<std::int64_t>(spreads.size()), 0,
                   [&](std::int64_t index) { return serves(spreads[index]); });
  }
  if (policy.problem().is_steady()) return judge.policy();
  const SlotOrder& order = judge.policy().tables->order();
  return order.spread == policy.tables->order().spread ? policy : policy.with_order(order);
}

}  // namespace layercast::inline planner
