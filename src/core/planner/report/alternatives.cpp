#include "core/planner/report/alternatives.h"

#include <algorithm>
#include <array>
#include <functional>
#include <mutex>
#include <utility>

#include "core/base/parallel.h"
#include "core/planner/run/bisection.h"
#include "core/planner/run/planner_memory.h"
#include "core/planner/run/prices.h"

namespace layercast::inline planner {
namespace {

constexpr std::int64_t kPercent = 100;
constexpr std::int64_t kCoverageSteps = 20;

// A change by degrees, from `least` up to, but not including, `end`.
struct Remedy {
  std::int64_t least;
  std::int64_t end;
  std::function<void(Scenario&, std::int64_t)> apply;
};

// By the tables, in the order of slots that the scenario as it is has.
bool seems_to_fit(const Scenario& scenario, const SmallestBudget& needed) {
  const Problem problem(scenario);
  const Tables& tables = *needed.policy.tables;
  Policy policy = first_policy(problem, tables.order())
                      .with_allowed(tables.allowed())
                      .at_budget(scenario.budget);
  if (settle_prices(policy).ratio > 2) return false;
  return seems_accepted(calibrated(policy, true));
}

bool fits(const Scenario& scenario) {
  // The tables are often too hopeful, and a whole search to say so takes long.
  const std::uint32_t rival = scenario.coding.packets.empty() ? scenario.budget + 1 : ~0U;
  return Planner::Memory(scenario, {scenario.spread_ms}, "", rival).keeps_promises();
}

// The highest degree that fits. The estimates find where to look, and only the planner decides.
std::optional<std::int64_t> highest_that_fits(const Scenario& scenario,
                                              const SmallestBudget& needed, const Remedy& remedy,
                                              const std::function<void()>& before_each_try) {
  const auto changed = [&](std::int64_t degree) {
    before_each_try();
    Scenario result = scenario;
    remedy.apply(result, degree);
    return result;
  };
  const std::int64_t degree = last_for_which(remedy.least - 1, remedy.end, [&](std::int64_t tried) {
    return scenario.coding.packets.empty() ? seems_to_fit(changed(tried), needed)
                                           : fits(changed(tried));
  });
  for (std::int64_t less = 0; degree - less >= remedy.least; less = std::max(less + 1, 3 * less)) {
    if (fits(changed(degree - less))) return degree - less;
  }
  return std::nullopt;
}

std::optional<std::uint32_t> longest_spread_if_it_fits(Scenario scenario, const Policy& needed) {
  const std::uint32_t longest = longest_spread_ms(scenario.deadline_ms, scenario.segment_ms);
  if (!needed.problem().has_fades() || scenario.spread_ms == longest) return std::nullopt;
  SlotOrder order = needed.tables->order();
  order.spread.ms = longest;
  scenario.spread_ms = longest;
  // The order was fitted to another spread, so the estimate is generous.
  constexpr double kGenerous = 1.05;
  const auto budget = static_cast<std::uint32_t>(
      std::min<double>(kGenerous * scenario.budget, needed.problem().largest_budget()));
  return seems_accepted(needed.with_order(order).at_budget(budget)) && fits(scenario)
             ? scenario.spread_ms
             : std::nullopt;
}

}  // namespace

Alternatives what_would_fit(const Planner& planner, const Assessment& assessment,
                            const Progress& progress) {
  Scenario scenario = planner.memory().assumed();
  const auto limiting = std::ranges::find(scenario.groups, assessment.limiting_group, &Group::name);
  if (limiting == scenario.groups.end()) return {};
  const std::array remedies{
      Remedy{1, kPercent,
             [](Scenario& changed, std::int64_t percent) {
               for (LayerSizes& sizes : changed.video.sizes) {
                 for (std::uint32_t& bytes : sizes) bytes = divide_up(bytes * percent, kPercent);
               }
             }},
      Remedy{0, limiting->target_layer,
             [index = limiting - scenario.groups.begin()](Scenario& changed, std::int64_t layer) {
               changed.groups[index].target_layer = layer;
             }},
      Remedy{1, std::ranges::max(scenario.groups, {}, &Group::target_layer).target_layer,
             [](Scenario& changed, std::int64_t layer) {
               for (Group& group : changed.groups)
                 group.target_layer = std::min<std::uint32_t>(group.target_layer, layer);
             }},
      Remedy{1, kCoverageSteps, [](Scenario& changed, std::int64_t steps) {
               for (Group& group : changed.groups)
                 group.coverage = std::min(group.coverage, 1.0 * steps / kCoverageSteps);
             }}};

  std::array<std::optional<std::int64_t>, remedies.size()> degrees;
  const SmallestBudget& needed = planner.memory().search().smallest;
  constexpr std::string_view kTask = "trying what would fit";
  std::mutex mutex;
  std::uint64_t done = 0;
  const auto report = [&](std::uint64_t more) {
    const std::lock_guard lock(mutex);
    progress(kTask, done += more, remedies.size() + 1);
  };
  in_parallel(remedies.size(),
              threads_for(needed.slots().value_or(needed.policy.problem().largest_budget())),
              [&](std::size_t index) {
                degrees[index] =
                    highest_that_fits(scenario, needed, remedies[index], [&] { report(0); });
                report(1);
              });
  const auto& [percent, target, top, steps] = degrees;
  Alternatives alternatives{.limiting_target = target, .top_target = top};
  alternatives.spread_ms = longest_spread_if_it_fits(scenario, needed.policy);
  alternatives.no_margin = assessment.min_budget_at_promise.value_or(~0U) <= scenario.budget &&
                           planner.memory().without_margin().keeps_promises();
  alternatives.shed_peaks = !std::exchange(scenario.shed_peaks, true) &&
                            !needed.policy.problem().is_steady() && needed.fits(scenario.budget) &&
                            fits(scenario);
  if (percent) alternatives.video_share = 1.0 * *percent / kPercent;
  if (steps) alternatives.coverage = 1.0 * *steps / kCoverageSteps;
  report(1);
  return alternatives;
}

}  // namespace layercast::inline planner
