#include "core/planner/run/segment_plan.h"

#include <algorithm>

#include "core/planner/evaluation/reach.h"
#include "core/planner/run/size_classes.h"
#include "core/planner/search/code_choice.h"
#include "core/planner/search/rich_design.h"
#include "core/planner/search/smallest_budget.h"

namespace layercast::inline planner {
namespace {

// Nobody can decode a layer with fewer packets than it has source packets, or use one above it.
void drop_layers_that_do_not_fit(const Problem& problem, Allocation& allocation) {
  if (!problem.scenario().coding.packets.empty()) return;
  bool fits = true;
  for (std::size_t index = 0; index < problem.layers(); ++index) {
    LayerAllocation& layer = allocation.layers[index];
    fits = fits && layer.packets >= layer.source_packets;
    if (fits || problem.is_promised(index)) continue;
    layer.packets = 0;
    layer.code = problem.plain_code(index);
    std::ranges::replace(allocation.schedule, static_cast<std::uint8_t>(index + 1), 0);
  }
}

}  // namespace

SegmentSearch::SegmentSearch(const Scenario& scenario, const LayerSizes& sizes,
                             const WarmStart& start, std::uint32_t budget)
    : start_(start),
      problem_(scenario, sizes, start.allowed),
      watched_(start.lean.watched),
      search_(problem_, budget, start.rich.spread, watched_, start.most_slots, start.risks) {}

Evaluation SegmentSearch::richest(Goal goal, const FirstGuess* guess) {
  Evaluation best = richest_design(search_, goal, start_.lean.design, start_.rich);
  return guess != nullptr ? with_richest_modes(search_, goal, *guess, std::move(best)) : best;
}

std::optional<Evaluation> SegmentSearch::certified_design(const FirstGuess* guess) {
  const bool has_own_packets = !problem_.scenario().coding.packets.empty();
  std::optional<Evaluation> found =
      search_.solve(richest(Goal::kMostBitrate, guess), Goal::kMostBitrate,
                    has_own_packets || problem_.is_rough() ? Effort::kThorough : Effort::kUsual);
  if (found || has_own_packets) return found;
  found = fit(problem_, start_.lean, search_.timeline().slots(), start_.most_slots);
  if (found) return search_.evaluate(found->design, Goal::kMostBitrate);
  return design_of_size_class();
}

// The slots that were certified for the largest sizes of the segment's class.
std::optional<Evaluation> SegmentSearch::design_of_size_class() {
  for (const SizeClass& size_class : size_classes(problem_.scenario(), start_.lean.design)) {
    if (!size_class.holds(problem_.sizes()) || size_class.sizes == problem_.sizes()) continue;
    std::optional<Evaluation> found = fit(problem_.with_sizes(size_class.sizes), start_.lean,
                                          search_.timeline().slots(), start_.most_slots);
    if (!found) break;
    for (std::size_t index = 0; index < problem_.layers(); ++index) {
      LayerAllocation& layer = found->allocation.layers[index];
      layer = allocate_layer(problem_, found->design, index, layer.packets);
    }
    found->layers = place(found->allocation);
    is_borrowed_ = true;
    return found;
  }
  return std::nullopt;
}

// The promises without their margin, or else the mean phone as near to its target as it can be.
Evaluation SegmentSearch::best_effort(const FirstGuess* guess) {
  const Scenario& scenario = problem_.scenario();
  if (!scenario.coding.packets.empty()) return richest(Goal::kMostOnTarget, guess);
  const Problem eased(scenario, problem_.sizes(),
                      std::vector(scenario.groups.size(), 1 - scenario.promise));
  if (std::optional<Evaluation> found =
          fit(eased, start_.lean, search_.timeline().slots(), start_.most_slots)) {
    return *std::move(found);
  }
  const Evaluation most_on_target = richest(Goal::kMostOnTarget, guess);
  return without_lost_causes(most_on_target).value_or(most_on_target);
}

// Keeps the promises of the other groups, if some get next to nothing anyway.
std::optional<Evaluation> SegmentSearch::without_lost_causes(const Evaluation& most_on_target) {
  constexpr double kLostCause = 0.1;
  Scenario others = problem_.scenario();
  const Broadcast broadcast(search_.timeline(), search_.whole_allocation(most_on_target));
  const Precision precision = Precision::for_groups_of(others, 2);
  bool any_is_lost = false;
  for (Group& group : others.groups) {
    if (reach_over(broadcast, group.loss, 0, group.coverage, group.target_layer, precision)
            .chance.back() >= kLostCause)
      continue;
    group.target_layer = 0;
    any_is_lost = true;
  }
  const Problem problem(others, problem_.sizes(), start_.allowed);
  if (!any_is_lost || problem.promises().empty()) return std::nullopt;
  const FirstGuess guess = first_guess(problem, start_.rich.spread);
  if (guess.hopeless) return std::nullopt;
  LeanDesign lean = fewest_slots(problem, guess.design, guess.watched);
  Search search(problem, search_.timeline().slots(), lean.design.spread, lean.watched,
                start_.most_slots);
  return search.solve(richest_design(search, Goal::kMostBitrate, lean.design, lean.design),
                      Goal::kMostBitrate, Effort::kUsual);
}

const Evaluation& SegmentSearch::plain_design(const FirstGuess* guess) {
  if (!plain_) {
    plain_ = certified_design(guess);
    is_certified_ = plain_.has_value();
    if (!plain_) plain_ = best_effort(guess);
  }
  return *plain_;
}

SegmentPlan SegmentSearch::plan() {
  const Evaluation& plain = plain_design();
  Allocation allocation = search_.whole_allocation(
      is_certified_ && !is_borrowed_ ? with_cheaper_codes(search_, plain) : plain);
  drop_layers_that_do_not_fit(problem_, allocation);
  return {std::move(allocation), is_certified_};
}

}  // namespace layercast::inline planner
