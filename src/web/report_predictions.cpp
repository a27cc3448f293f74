#include "web/report_predictions.h"

#include <future>

#include "core/planner/report/headroom.h"
#include "core/scenario/source.h"
#include "results/export/json.h"

namespace layercast::inline web {
namespace {

using Json = nlohmann::ordered_json;

// The page has colours for no more.
constexpr std::size_t kMaxCurves = 8;
constexpr int kCurvePoints = 17;
constexpr double kCurveStep = 0.05;

// The predicted bitrate of a phone with the group's kind of channel, at any mean loss.
Json curve_json(const Scenario& scenario, const Group& group, const Plan& plan) {
  std::vector<double> losses(kCurvePoints);
  for (int point = 0; point < kCurvePoints; ++point) losses[point] = point * kCurveStep;
  const LayerSizes sizes = layer_sizes(scenario, plan.segment);
  Json curve = Json::array();
  for (const auto& [loss, reach] : quality_by_loss(scenario, group.loss, plan.allocation, losses)) {
    curve.push_back({{"mean_loss", loss}, {"mean_kbps", reach.mean_kbps(scenario, sizes)}});
  }
  return curve;
}

Json headroom_json(const Group& group, const Headroom& room) {
  const LossModel own{group.loss.process};
  return {{"loss_now", {mean_loss(own, 0), mean_loss(own, group.coverage)}},
          {"loss", or_null(room.loss)},
          {"fades", or_null(room.fades)},
          {"burst_ms", or_null(room.burst_ms)},
          {"longest_fades_tried", kLongestFadesTried}};
}

}  // namespace

// A simulation's other cores are idle by now, so each curve gets a thread.
std::vector<Json> predictions_json(const Scenario& scenario, const Plan& plan) {
  // Where sizes vary, one segment's bitrate says nothing of the mean that was measured.
  const bool steady = scenario.video.sizes.size() == 1 && scenario.video.variation == 0;
  std::vector<std::future<Json>> curves;
  if (steady && scenario.groups.size() <= kMaxCurves) {
    for (const Group& group : scenario.groups) {
      curves.push_back(std::async([&] { return curve_json(scenario, group, plan); }));
    }
  }

  const std::vector<Headroom> headrooms = headroom(scenario, plan.allocation);
  std::vector<Json> groups(scenario.groups.size());
  for (std::size_t index = 0; index < groups.size(); ++index) {
    groups[index]["headroom"] = headroom_json(scenario.groups[index], headrooms[index]);
    if (!curves.empty()) groups[index]["curve"] = curves[index].get();
  }
  return groups;
}

}  // namespace layercast::inline web
