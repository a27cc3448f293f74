#include "core/planner/report/assessment.h"

#include <algorithm>
#include <future>

#include "core/coding/air.h"
#include "core/planner/run/planner_memory.h"
#include "core/scenario/source.h"

namespace layercast::inline planner {
namespace {

double air_kbps(const Scenario& scenario, const Allocation& allocation) {
  double bytes = 0;
  for (const LayerAllocation& layer : allocation.layers)
    bytes += 1.0 * layer.packets * (scenario.packet_bytes_in(layer.mode) + kHeaderBytes);
  return 8 * bytes / scenario.segment_ms;
}

// With a choice of modes, only the plan at that budget tells how large its packets are.
double air_kbps_at(Scenario scenario, std::uint32_t budget, const LayerSizes& sizes) {
  if (scenario.modes.size() < 2) return air_kbps(scenario, {.layers{{.packets = budget}}});
  scenario.budget = budget;
  scenario.coding.packets.clear();
  return air_kbps(scenario, Planner(scenario).memory().plan(sizes).allocation);
}

}  // namespace

Assessment assess(const Planner& planner, const Progress& progress) {
  Planner::Memory& memory = planner.memory();
  Scenario without_margin = memory.given();
  without_margin.plan_for = std::min(without_margin.promise, without_margin.plan_for);
  std::future<std::optional<std::uint32_t>> at_promise;
  if (without_margin.plan_for < memory.given().plan_for) {
    const bool has_room = threads_for(without_margin.budget) > 1;
    at_promise = std::async(has_room ? std::launch::async : std::launch::deferred, min_budget,
                            without_margin);
  }

  const RunBudget& needed = memory.needed(progress);
  const Scenario scenario = as_assumed(planner.scenario());
  const LayerSizes sizes = layer_sizes(scenario, needed.limiting_segment());
  const SegmentPlan plan = memory.plan(sizes);
  Prediction prediction = predict(scenario, sizes, plan.allocation);
  for (GroupPrediction& group : prediction.groups) {
    // The plan's own certificate may have had more paths than the prediction's.
    if (!plan.is_certified || scenario.protect == Protect::kGroup) break;
    group.worst_success = std::max(group.worst_success, scenario.plan_for);
    group.mean_success = std::max(group.mean_success, group.worst_success);
  }

  const std::optional<std::size_t> limiting = needed.limiting_group();
  Assessment assessment{
      .feasible = memory.keeps_promises(),
      .min_budget = needed.slots(),
      .min_budget_at_promise = at_promise.valid() ? at_promise.get() : needed.slots(),
      .limiting_group = limiting ? scenario.groups[*limiting].name : "",
      .limiting_segment = needed.limiting_segment(),
      .risk = prediction.risk,
      .allocation = plan.allocation,
      .air_kbps = air_kbps(scenario, plan.allocation),
      .groups = std::move(prediction.groups),
      .mean_kbps = prediction.mean_kbps};
  if (needed.slots()) {
    assessment.min_budget_kbps = air_kbps_at(memory.given(), *needed.slots(), sizes);
    assessment.min_budget_at_promise =
        std::min(assessment.min_budget_at_promise.value_or(~0U), *needed.slots());
  }
  for (const DecodeCost& cost : decode_costs(scenario, plan.allocation)) {
    assessment.mean_multiply_adds.push_back(cost.multiply_adds);
  }
  if (planner.scenario().assumption != Assumption::kNone) {
    assessment.with_bursts = predict(planner.scenario(), sizes, plan.allocation);
  }
  return assessment;
}

bool is_refused(const Scenario& scenario, const Assessment& assessment) {
  return !assessment.feasible && !is_insisted_on(scenario);
}

std::optional<std::uint32_t> min_budget(const Scenario& scenario) {
  Scenario assumed = as_assumed(scenario);
  assumed.coding.packets.clear();
  return RunBudget(assumed, {scenario.spread_ms}).slots();
}

}  // namespace layercast::inline planner
