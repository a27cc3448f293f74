#include "core/planner/search/smallest_budget.h"

#include <algorithm>
#include <cmath>

#include "core/planner/search/bisection.h"

namespace layercast::inline planner {
namespace {

std::optional<Evaluation> fit_with(Effort effort, const Problem& problem, const LeanDesign& lean,
                                   std::uint32_t budget, std::uint32_t most_slots = ~0U) {
  Watched watched = lean.watched;
  Search search(problem, budget, lean.design.spread, watched, most_slots);
  return search.solve(search.balance(lean.design, Goal::kSafest, 2 * Search::kNarrowTrust),
                      Goal::kSafest, effort);
}

// How many budgets after the smallest are tried too.
std::uint32_t budgets_to_check(const Problem& problem, std::uint32_t budget) {
  constexpr std::uint32_t kSmallBudget = 500;
  constexpr std::uint32_t kOnRoughChannels = 12;
  if (problem.is_rough()) return budget < kSmallBudget ? kOnRoughChannels : kOnRoughChannels / 3;
  return budget < kSmallBudget ? 3 : 0;
}

}  // namespace

std::optional<Evaluation> fit(const Problem& problem, const LeanDesign& lean, std::uint32_t budget,
                              std::uint32_t most_slots) {
  std::optional<Evaluation> found = fit_with(Effort::kUsual, problem, lean, budget, most_slots);
  return found ? found : fit_with(Effort::kThorough, problem, lean, budget, most_slots);
}

std::optional<std::uint32_t> smallest_budget(const Problem& problem, const LeanDesign& lean,
                                             std::uint32_t least) {
  const std::uint32_t most = problem.largest_budget();
  const double estimate =
      fewest_slots(problem, lean.design, lean.watched, Search::kNarrowTrust).slots;
  if (estimate > 1.1 * most) return std::nullopt;
  while (least <= most) {
    const std::optional<std::uint32_t> found =
        first_enough(std::llround(estimate), least, most, [&](std::uint32_t budget) {
          return fit_with(Effort::kUsual, problem, lean, budget).has_value();
        });
    if (!found) break;
    std::uint32_t gap = std::min(*found + budgets_to_check(problem, *found), most);
    while (gap > *found && fit(problem, lean, gap)) --gap;
    if (gap == *found) return found;
    least = gap + 1;
  }
  return std::nullopt;
}

}  // namespace layercast::inline planner
