// The smallest budget at which a run keeps its promises, and that at which each segment does.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "core/planner/run/attempts.h"

namespace layercast::inline planner {

// The spread, where it is not the planner's to choose.
struct FixedSpread {
  std::optional<std::uint32_t> ms;
  std::optional<std::uint32_t> edge_percent;
};

// It refers to the problem.
struct SmallestBudget {
  // Nothing when no budget within the limits is enough.
  std::optional<std::uint32_t> slots() const {
    return certified ? std::optional(policy.budget) : std::nullopt;
  }
  bool fits(std::uint32_t budget) const { return certified && policy.budget <= budget; }
  // The group whose failures cost most. Nothing if no group is promised anything.
  std::optional<std::size_t> limiting_group() const;

  // For Goal::kPromises. Without a certificate, it is only a start for other searches.
  Policy policy;
  std::optional<CertifiedRun> certified;
};

// Told of each budget before it is certified.
using OnBudget = std::function<void(std::uint32_t)>;

// For the mean over the run. With the spread that needs least, if none is fixed.
SmallestBudget smallest_budget(const Problem& problem, const FixedSpread& fixed,
                               std::uint32_t rival = ~0U, const OnBudget& tell = {});

// The fewest slots by tables that samples have corrected. With `screen`, it takes in every promise
// that binds there.
std::optional<Policy> estimated_budget(const Policy& start, bool screen);

// In the policy's own order of slots, from `least` on. The next few budgets are certified too.
// It may give up at `rival`, from which on no budget is of interest.
SmallestBudget certified_budget(const Policy& policy, std::uint32_t least = 1,
                                std::uint32_t rival = ~0U, const OnBudget& tell = {});

// A start for another problem with as many layers, in this order of slots.
Policy first_policy(const Problem& problem, SlotOrder order);

// The longest that may help, or the fixed one.
std::uint32_t widest_spread_ms(const Problem& problem, const FixedSpread& fixed);

// The smallest budget at which each segment keeps the promises by itself.
struct PeakBudget : SmallestBudget {
  // The first segment with the sizes that set it.
  std::uint32_t segment = 0;
};

// It is no less than the smallest budget, nor than `least`.
PeakBudget peak_budget(const SmallestBudget& smallest, std::uint32_t least = 1);

// The one of the two that the scenario asks for.
SmallestBudget accepted_budget(const SmallestBudget& smallest);

}  // namespace layercast::inline planner
