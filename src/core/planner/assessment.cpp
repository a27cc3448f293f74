#include "core/planner/assessment.h"

#include <algorithm>

#include "core/planner/chance.h"
#include "core/planner/code_options.h"
#include "core/planner/planner_memory.h"
#include "core/planner/run_budget.h"
#include "core/scenario/source.h"

namespace layercast::inline planner {
namespace {

// The certificate knows the worst phones better than the prediction does.
void take_certificate(const Certificate& certificate, const Demand& demand,
                      std::vector<GroupPrediction>& groups) {
  for (std::size_t index = 0; index < demand.promises.size(); ++index) {
    const Promise& promise = demand.promises[index];
    const Finding& finding = certificate.findings[index];
    GroupPrediction& group = groups[promise.group];
    group.worst_success = 1 - either(finding.failure, promise.spoiled);
    group.worst_certainty = finding.certainty;
    group.mean_success = std::max(group.mean_success, group.worst_success);
  }
}

bool is_enough(const Scenario& scenario, const RunBudget& needed) {
  return needed.slots && *needed.slots <= scenario.budget;
}

bool is_insisted_on(const Scenario& scenario) {
  return scenario.best_effort || !scenario.coding.packets.empty();
}

RunBudget needed_budget(Planner::Memory& memory, const Progress& progress) {
  const Scenario& scenario = memory.assumed();
  const RunBudget needed =
      budget_for_run(scenario, memory.recipe(progress), scenario.plan_for, progress);
  if (!is_enough(scenario, needed) || !scenario.coding.packets.empty() ||
      memory.choice(layer_sizes(scenario, needed.limiting_segment)).certificate) {
    return needed;
  }
  // More slots can fall worse on a trace's or a few packets' losses than fewer did.
  return budget_for_run(scenario, memory.recipe(), scenario.plan_for, progress,
                        scenario.budget + 1);
}

}  // namespace

Assessment assess(const Planner& planner, const Progress& progress) {
  Planner::Memory& memory = planner.memory();
  const Scenario& scenario = memory.assumed();
  const bool own_packets = !scenario.coding.packets.empty();
  const RunBudget needed = needed_budget(memory, progress);
  const Choice choice = memory.choice(layer_sizes(scenario, needed.limiting_segment));
  std::optional<std::uint32_t> at_promise = needed.slots;
  if (scenario.promise < scenario.plan_for) {
    at_promise = budget_for_run(scenario, memory.recipe(), scenario.promise, progress).slots;
    if (needed.slots) at_promise = std::min(at_promise.value_or(*needed.slots), *needed.slots);
  }

  const LayerSizes sizes = layer_sizes(scenario, needed.limiting_segment);
  Prediction prediction = predict(scenario, sizes, choice.allocation);
  if (choice.certificate) {
    take_certificate(*choice.certificate, Demand(scenario, sizes, scenario.plan_for),
                     prediction.groups);
  }
  Assessment assessment{
      .feasible = own_packets ? choice.certificate.has_value() : is_enough(scenario, needed),
      .min_budget = needed.slots,
      .min_budget_at_promise = at_promise,
      .limiting_group = needed.limiting_group ? scenario.groups[*needed.limiting_group].name : "",
      .limiting_segment = needed.limiting_segment,
      .risk = prediction.risk,
      .allocation = choice.allocation,
      .mean_multiply_adds = mean_multiply_adds(memory.crowds().unseen, choice.allocation),
      .groups = std::move(prediction.groups),
      .mean_kbps = prediction.mean_kbps};
  if (memory.scenario().assumption != Assumption::kNone) {
    assessment.with_bursts = predict(memory.scenario(), sizes, choice.allocation);
  }
  return assessment;
}

bool is_refused(const Scenario& scenario, const Assessment& assessment) {
  return !assessment.feasible && !is_insisted_on(scenario);
}

bool must_refuse(const Planner& planner, const Progress& progress) {
  const Scenario& scenario = planner.scenario();
  return !is_insisted_on(scenario) &&
         !is_enough(scenario, needed_budget(planner.memory(), progress));
}

}  // namespace layercast::inline planner
