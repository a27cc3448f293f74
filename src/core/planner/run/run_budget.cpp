#include "core/planner/run/run_budget.h"

#include <algorithm>

#include "core/base/parallel.h"
#include "core/planner/run/allowance.h"
#include "core/planner/run/size_classes.h"
#include "core/planner/search/smallest_budget.h"
#include "core/scenario/source.h"

namespace layercast::inline planner {
namespace {

const SizeClass* first_that_does_not_fit(const Problem& problem, const LeanDesign& lean,
                                         std::span<const SizeClass> classes, std::uint32_t budget,
                                         std::uint32_t most_slots = ~0U) {
  std::vector<std::uint8_t> fits(classes.size());
  in_parallel(classes.size(), threads_for(std::min(budget, most_slots)), [&](std::size_t index) {
    fits[index] =
        fit(problem.with_sizes(classes[index].sizes), lean, budget, most_slots).has_value();
  });
  const auto first = std::ranges::find(fits, 0);
  return first == fits.end() ? nullptr : &classes[first - fits.begin()];
}

}  // namespace

RunBudget::RunBudget(const Scenario& scenario, const FixedSpread& fixed, const Progress& progress)
    : allowed_(allowed_failures(scenario, fixed)),
      problem_(scenario, reference_sizes(scenario), allowed_) {
  constexpr std::string_view kTask = "finding the smallest budget";
  progress(kTask, 0, 2);
  find_design(fixed);
  progress(kTask, 1, 2);
  find_slots(1);
  // The longest spread needs least, but where its slots fall in step with the losses.
  if (!fixed.ms && lean_.design.spread.ms > 0 && problem_.is_rough()) {
    RunBudget in_own_frame(scenario, {.ms = 0});
    if (in_own_frame.slots_.value_or(~0U) < slots_.value_or(~0U)) *this = std::move(in_own_frame);
  }
  progress(kTask, 2, 2);
}

RunBudget::RunBudget(const Problem& problem, const FixedSpread& fixed) : problem_(problem) {
  find_design(fixed);
  if (!guess_.hopeless) slots_ = smallest_budget(problem_, lean_);
}

void RunBudget::find_design(const FixedSpread& fixed) {
  guess_ = first_guess(problem_, widest_spread(problem_, fixed));
  if (!guess_.hopeless) lean_ = leanest_design(problem_, guess_, fixed);
  // The search's packets mean nothing if they cannot keep the promises, but the guess is still a
  // start.
  if (guess_.hopeless || lean_.slots > 2.0 * problem_.largest_budget()) {
    lean_ = {guess_.design, guess_.watched, 0};
    for (const double packets : wanted_packets(problem_, lean_.design)) lean_.slots += packets;
  }
}

void RunBudget::find_slots(std::uint32_t least) {
  const std::vector<SizeClass> classes = size_classes(problem_.scenario(), lean_.design);
  for (const SizeClass* limiting = &classes.front(); limiting != nullptr;) {
    limiting_segment_ = limiting->segment;
    if (guess_.hopeless) return;
    slots_ = smallest_budget(problem_.with_sizes(limiting->sizes), lean_, least);
    if (!slots_ || classes.size() == 1) return;
    limiting = first_that_does_not_fit(problem_, lean_, classes, *slots_);
    least = *slots_ + 1;
  }
}

std::uint32_t RunBudget::most_slots() const {
  constexpr double kTimesNeeded = 8;
  constexpr double kAlways = 4096;
  double slots = slots_.value_or(0);
  for (std::size_t layer = 0; layer < problem_.layers(); ++layer) {
    if (slots_ && problem_.is_promised(layer)) continue;
    const std::uint8_t mode = lean_.design.layers[layer].mode;
    slots += problem_.source_packets(layer, mode) * usual_rate(problem_.scenario(), mode);
  }
  return static_cast<std::uint32_t>(
      std::clamp<double>(kTimesNeeded * slots, kAlways, problem_.largest_budget()));
}

bool RunBudget::accepts(std::uint32_t budget) const {
  return slots_ && *slots_ <= budget && fits_run(problem_, lean_, budget, most_slots());
}

void RunBudget::raise_above(std::uint32_t budget) { find_slots(budget + 1); }

std::optional<std::size_t> RunBudget::limiting_group() const {
  const std::optional<std::uint32_t> promise =
      guess_.hopeless
          ? guess_.hopeless
          : limiting_promise(
                problem_.with_sizes(layer_sizes(problem_.scenario(), limiting_segment_)), lean_);
  if (problem_.promises().empty()) return std::nullopt;
  return problem_.promises()[promise.value_or(0)].group;
}

bool fits_run(const Problem& problem, const LeanDesign& lean, std::uint32_t budget,
              std::uint32_t most_slots) {
  const std::vector<SizeClass> classes = size_classes(problem.scenario(), lean.design);
  return first_that_does_not_fit(problem, lean, classes, budget, most_slots) == nullptr;
}

}  // namespace layercast::inline planner
