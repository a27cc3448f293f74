#include <fmt/core.h>

#include "cli/plan_output.h"
#include "results/export/json.h"

namespace layercast::inline cli {
namespace {

using Json = nlohmann::ordered_json;

Json layers_json(const Assessment& assessment) {
  Json layers = Json::array();
  for (const LayerAllocation& layer : assessment.allocation.layers) {
    layers.push_back({{"source_packets", layer.source_packets},
                      {"packets", layer.packets},
                      {"field", layer.code.field},
                      {"copies", layer.code.copies},
                      {"density", layer.code.density},
                      {"mean_multiply_adds", assessment.mean_multiply_adds[layers.size()]}});
  }
  return layers;
}

Json groups_json(const Scenario& scenario, const std::vector<GroupPrediction>& predictions) {
  Json groups = Json::array();
  for (const Group& group : scenario.groups) {
    const GroupPrediction& prediction = predictions[groups.size()];
    groups.push_back({{"name", group.name},
                      {"target_layer", group.target_layer},
                      {"coverage", group.coverage},
                      {"worst_success", prediction.worst_success},
                      {"worst_success_is", name_of(prediction.worst_certainty)},
                      {"mean_success", prediction.mean_success},
                      {"mean_success_is", name_of(prediction.mean_certainty)},
                      {"mean_kbps", prediction.mean_kbps},
                      {"mean_kbps_is", name_of(prediction.kbps_certainty)}});
  }
  return groups;
}

Json alternatives_json(const Alternatives& alternatives) {
  return {{"video_share", or_null(alternatives.video_share)},
          {"limiting_target", or_null(alternatives.limiting_target)},
          {"top_target", or_null(alternatives.top_target)},
          {"coverage", or_null(alternatives.coverage)}};
}

}  // namespace

void print_plan_json(const PlanReport& report) {
  const Scenario& scenario = report.scenario;
  const Assessment& assessment = report.assessment;
  const std::optional<std::uint32_t>& min_budget = assessment.min_budget;
  Json json{{"name", scenario.name},
            {"feasible", assessment.feasible},
            {"budget", scenario.budget},
            {"min_budget", or_null(min_budget)},
            {"min_budget_kbps", min_budget ? Json(report.air_kbps(*min_budget)) : Json()},
            {"min_budget_at_promise", or_null(assessment.min_budget_at_promise)},
            {"limiting_group",
             assessment.limiting_group.empty() ? Json() : Json(assessment.limiting_group)},
            {"limiting_segment", assessment.limiting_segment},
            {"risk", assessment.risk},
            {"mean_kbps", assessment.mean_kbps},
            {"layers", layers_json(assessment)},
            {"groups", groups_json(scenario, assessment.groups)}};
  if (const std::optional<Prediction>& truth = assessment.with_bursts) {
    json["with_bursts"] = {{"risk", truth->risk},
                           {"mean_kbps", truth->mean_kbps},
                           {"groups", groups_json(scenario, truth->groups)}};
  }
  if (report.alternatives) json["would_fit"] = alternatives_json(*report.alternatives);
  for (const Comparison& row : report.comparison) {
    json["compare"].push_back({{"name", row.name},
                               {"min_budget", or_null(row.min_budget)},
                               {"mean_kbps", row.mean_kbps},
                               {"worst_success", row.worst_success}});
  }
  json["schedule"] = assessment.allocation.schedule;
  fmt::print("{}\n", json_text(json));
}

}  // namespace layercast::inline cli
