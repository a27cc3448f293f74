#include "core/planner/run/allowance.h"

#include <algorithm>
#include <cmath>

#include "core/base/parallel.h"
#include "core/planner/evaluation/group_failure.h"
#include "core/planner/probability/chance.h"
#include "core/planner/run/size_classes.h"
#include "core/planner/search/bisection.h"

namespace layercast::inline planner {
namespace {

std::vector<GroupFailure> failures_under(const Problem& problem, const LeanDesign& lean) {
  const Scenario& scenario = problem.scenario();
  Watched none;
  Search search(problem,
                static_cast<std::uint32_t>(
                    std::clamp<double>(std::ceil(lean.slots), 1, problem.largest_budget())),
                lean.design.spread, none);
  const Broadcast broadcast(search.timeline(),
                            search.whole_allocation(search.evaluate(lean.design, Goal::kSafest)));
  const Precision precision = Precision::for_groups_of(scenario, 4);
  std::vector<GroupFailure> failures(scenario.groups.size());
  in_parallel(failures.size(), threads_for(broadcast.slots.size()), [&](std::size_t index) {
    const Group& group = scenario.groups[index];
    if (group.target_layer == 0) return;
    const Reach mean =
        reach_over(broadcast, group.loss, 0, group.coverage, group.target_layer, precision);
    const Reach worst =
        reach_at(broadcast, {&group.loss, group.coverage}, group.target_layer, precision.sampling);
    failures[index] = measure_group_failure(scenario, search.timeline(), broadcast, group,
                                            1 - mean.chance.back(), 1 - worst.chance.back());
  });
  return failures;
}

}  // namespace

std::vector<double> allowed_failures(const Scenario& scenario, const FixedSpread& fixed) {
  constexpr int kHalvings = 12;
  std::vector<double> allowed(scenario.groups.size(), 1 - scenario.plan_for);
  if (scenario.protect == Protect::kWorstPhone || scenario.plan_for <= scenario.promise)
    return allowed;

  // The pattern of the failures comes from a first design, for the margin of `plan_for`.
  const Problem problem(scenario, reference_sizes(scenario), allowed);
  const FirstGuess guess = first_guess(problem, widest_spread(problem, fixed));
  if (guess.hopeless) return allowed;
  const std::vector<GroupFailure> failures =
      failures_under(problem, fewest_slots(problem, guess.design, guess.watched));
  const double accepted =
      kRiskAimedAt / static_cast<double>(std::max<std::size_t>(problem.promises().size(), 1));
  for (std::size_t index = 0; index < allowed.size(); ++index) {
    const GroupFailure pattern =
        failures[index].mean > kLeastChance ? failures[index] : GroupFailure{1, 1};
    allowed[index] =
        largest_for_which(allowed[index], 1 - scenario.promise, kHalvings, [&](double mean) {
          return run_risk(scenario, scenario.groups[index], pattern.scaled(mean / pattern.mean)) <=
                 accepted;
        });
  }
  return allowed;
}

std::vector<RiskCurve> risk_curves(const Problem& problem, const LeanDesign& lean,
                                   std::span<const double> allowed) {
  const Scenario& scenario = problem.scenario();
  std::vector<RiskCurve> curves;
  for (const GroupFailure& failure : failures_under(problem, lean)) {
    const std::size_t index = curves.size();
    const bool is_low_already = allowed[index] > 1 - scenario.plan_for;
    curves.push_back(is_low_already ? RiskCurve()
                                    : RiskCurve::measure(scenario, scenario.groups[index], failure,
                                                         std::max(allowed[index], kLeastChance)));
  }
  return curves;
}

}  // namespace layercast::inline planner
