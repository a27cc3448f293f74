#include "web/report_page.h"

#include <future>

#include "core/planner/headroom.h"
#include "core/scenario/source.h"
#include "results/export/json.h"
#include "results/export/verdict_json.h"
#include "web/page.h"

namespace layercast::inline web {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t kScheduleParts = 100;

// More predicted curves than this could not be told apart.
constexpr std::size_t kMaxCurves = 7;
constexpr int kCurvePoints = 17;
constexpr double kCurveStep = 0.05;

Json stretch_json(const Scenario& scenario, const TimeBucket& stretch) {
  Json groups = Json::array();
  for (const Counts& counts : stretch.groups) groups.push_back({counts.reached, counts.present()});
  Json json{{"first_segment", stretch.segments.begin},
            {"segments", stretch.segments.size()},
            {"groups", groups},
            {"slowest_decode_ms", stretch.slowest_decode / std::chrono::milliseconds(1)}};
  json.update(counts_json(scenario, stretch.all));
  return json;
}

Json bands_json(const Scenario& scenario, const GroupTally& group) {
  Json list = Json::array();
  for (const BandTally& band : group.bands) {
    if (band.counts.present() > 0) list.push_back(band_json(scenario, band));
  }
  return list;
}

// The schedule is too long to draw slot by slot, so it is cut into parts, each with its number of
// slots for each layer.
Json plan_json(const Plan& plan) {
  Json layers = Json::array();
  for (const LayerAllocation& layer : plan.allocation.layers) {
    layers.push_back({{"source_packets", layer.source_packets},
                      {"packets", layer.packets},
                      {"copies", layer.code.copies},
                      {"density", layer.code.density},
                      {"field", layer.code.field}});
  }
  const std::vector<std::uint8_t>& schedule = plan.allocation.schedule;
  std::vector parts(std::min(kScheduleParts, schedule.size()), std::vector<int>(layers.size() + 1));
  for (std::size_t slot = 0; slot < schedule.size(); ++slot) {
    ++parts[slot * parts.size() / schedule.size()][schedule[slot]];
  }
  return {{"segment", plan.segment},
          {"budget", schedule.size()},
          {"layers", layers},
          {"schedule", parts}};
}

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

// For each group. A simulation's other cores are idle by now, so each curve gets a thread.
std::vector<Json> predictions_of(const Scenario& scenario, const Plan& plan) {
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
    const Group& group = scenario.groups[index];
    groups[index]["headroom"] = {{"worst_loss", loss_range(group.loss).at(group.coverage)},
                                 {"loss", or_null(headrooms[index].loss)},
                                 {"fades", or_null(headrooms[index].fades)},
                                 {"longest_fades_tried", kLongestFadesTried}};
    if (!curves.empty()) groups[index]["curve"] = curves[index].get();
  }
  return groups;
}

}  // namespace

Json ReportData::of(const Verdict& verdict) {
  const Scenario& scenario = settings_.scenario;
  const std::optional<Plan>& plan = verdict.fullest_plan;
  if (plan && plan->allocation != predicted_for_) {
    predictions_ = predictions_of(scenario, *plan);
    predicted_for_ = plan->allocation;
  }

  Json data = verdict_json(settings_, verdict);
  data["live"] = extent_ == Extent::kSoFar;
  data["segments_judged"] = verdict.totals.segments;
  data["segment_ms"] = scenario.segment_ms;
  data["deadline_ms"] = scenario.deadline_ms;
  data["layers"] = scenario.video.layers();
  data["plan"] = plan ? plan_json(*plan) : Json();
  data["timeline"] = Json::array();
  for (const TimeBucket& stretch : verdict.totals.timeline) {
    data["timeline"].push_back(stretch_json(scenario, stretch));
  }
  for (std::size_t index = 0; index < scenario.groups.size(); ++index) {
    data["groups"][index]["bands"] = bands_json(scenario, verdict.totals.groups[index]);
    if (plan) data["groups"][index].update(predictions_[index]);
  }
  return data;
}

std::string report_page(const Json& data) {
  const auto text = [&](const char* key) { return data.at(key).get<std::string>(); };
  return make_page(text("name") + ": " + (data.at("live") == true ? "on air" : text("verdict")),
                   "report", data);
}

}  // namespace layercast::inline web
