// The smallest budget at which each segment keeps the promises, or the run does on the whole.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "core/planner/run/attempts.h"

namespace layercast::inline planner {

// The spread, where it is not the planner's to choose.
struct FixedSpread {
  std::optional<std::uint32_t> ms;
  std::optional<std::uint32_t> edge_percent;
};

// Told of budgets before they are certified.
using OnBudget = std::function<void(std::uint32_t)>;

struct BudgetRequest {
  FixedSpread fixed;
  bool sheds_peaks = false;
  Goal goal = Goal::kPromises;
  // No larger budget is of interest. That only lets the search give up, and changes no answer.
  std::uint32_t most = ~0U;
  // With `most`, only if it is too few without them.
  bool tries_restrictions = true;
  OnBudget tell;
  // Whether the tables' estimate will do, in the first order of slots and with no certificate.
  bool only_estimates = false;
};

// It refers to the problem.
struct SmallestBudget {
  // Nothing when no budget within the limits is enough.
  std::optional<std::uint32_t> slots() const {
    return certified ? std::optional(policy.budget) : std::nullopt;
  }
  // The same, with that as more than any.
  std::uint32_t need() const { return slots().value_or(~0U); }
  bool fits(std::uint32_t budget) const { return certified && policy.budget <= budget; }
  // The group whose failures cost most. Nothing if no group is promised anything.
  std::optional<std::size_t> limiting_group() const;

  // Without a certificate, it is only a start for other searches.
  Policy policy;
  std::optional<CertifiedRun> certified;
  // Whether an estimate was asked for, and the policy's budget is that.
  bool is_estimate = false;
};

// Nothing stands for more than any budget.
inline std::optional<std::uint32_t> larger_budget(std::optional<std::uint32_t> one,
                                                  std::optional<std::uint32_t> other) {
  return one && other ? std::max(one, other) : std::nullopt;
}

// Whether a search may end at no more than `rival`, where the tables expect this.
inline bool may_match(double expected, double rival, double times = 1.1) {
  constexpr double kRounding = 4;
  return expected <= times * rival + kRounding;
}

// The first is with the spread that needs least, if none is fixed. A second is under the
// restriction that needs least, if that is less still.
std::vector<SmallestBudget> smallest_budgets(const Problem& problem, const BudgetRequest& request);

// What corrected tables expect of that with free modes. No certificate stands behind it.
std::optional<std::uint32_t> estimated_slots(Scenario scenario, const FixedSpread& fixed);

// In the policy's own order of slots, from `least` on. The next few budgets are certified too.
SmallestBudget certified_budget(const Policy& policy, std::uint32_t least,
                                const BudgetRequest& request = {});

// The first of the segments whose failures cost most under the policy.
SizeClass neediest_under(const Policy& policy);

// A start for keeping the promises in each segment, in this order of slots.
Policy first_policy(const Problem& problem, SlotOrder order);

// The longest that may help, or the fixed one.
std::uint32_t widest_spread_ms(const Problem& problem, const FixedSpread& fixed);

// The modes that, used alone, may need fewer slots than any other alone, and than `rival`. A run
// needs the most of any of its parts.
std::vector<std::uint8_t> plausible_modes(std::span<const Problem* const> parts,
                                          const SlotOrder& order, std::uint32_t rival = ~0U);

// Those that change the problem, and are worth a search.
std::vector<Restriction> restrictions_of(const Problem& problem, const SlotOrder& order);

}  // namespace layercast::inline planner
