#include "study/sweep/point_json.h"

#include "core/coding/code_record.h"
#include "core/planner/report/peaks.h"
#include "core/planner/video/cap_choice.h"
#include "core/scenario/cap.h"
#include "core/scenario/source.h"
#include "results/export/cost_json.h"
#include "results/export/json.h"
#include "results/export/verdict_json.h"

namespace layercast::inline sweep {
namespace {

using Json = nlohmann::ordered_json;

Json layer_json(const Scenario& scenario, const LayerAllocation& layer) {
  Json json{{"source_packets", layer.source_packets},
            {"packets", layer.packets},
            {"fec_overhead", or_null(fec_overhead(layer))}};
  json.update(code_json(layer.code));
  if (!scenario.modes.empty()) json["mode"] = scenario.modes[layer.mode].name;
  return json;
}

// A table has no room for objects within a group, so the worst 1%'s figures get a prefix.
Json flat_viewer_json(const Viewer& viewer) {
  Json json = viewer_json(viewer);
  Json worst = json["worst_1_percent"];
  json.erase("worst_1_percent");
  worst.erase("phones");
  for (const auto& figure : worst.items()) json["worst_1_percent_" + figure.key()] = figure.value();
  return json;
}

}  // namespace

Json predictions_json(const Planner& planner, const Assessment& found) {
  const Scenario& scenario = planner.scenario();
  // On the channels that the phones see, whatever the planner was told.
  double multiply_adds = 0;
  for (const DecodeCost& cost : decode_costs(scenario, found.limiting.allocation)) {
    multiply_adds += cost.multiply_adds;
  }
  Json point{{"feasible", found.feasible},
             {"budget", scenario.stated_budget()},
             {"promise", scenario.promise},
             {"min_budget", or_null(scenario.stated(found.min_budget))},
             {"min_budget_at_promise", or_null(scenario.stated(found.min_budget_at_promise))},
             {"peak_budget", or_null(scenario.stated(found.peak_budget))},
             {"limiting_group", found.limiting_group.empty() ? Json() : Json(found.limiting_group)},
             {"risk", found.risk},
             {"mean_kbps", found.mean_kbps},
             {"mean_multiply_adds", multiply_adds},
             {"air_kbps", found.air_kbps},
             {"min_budget_kbps", or_null(found.min_budget_kbps)},
             {"wire_kbps", or_null(found.wire_kbps)},
             {"delay_ms", viewer_delay_ms(scenario)},
             {"video_kbps", video_kbps(scenario)},
             {"spread_ms", scenario.spread().ms}};
  if (scenario.carrier) {
    point.update(carrier_json(scenario, found.min_budget));
    point["packet_slots"] = scenario.packet_slots();
  }
  if (const std::optional<Trimmed> trimmed = trimmed_by_cap(scenario)) {
    const std::optional<Cap> cap = cap_of(planner);
    point.update({{"cap_slots", cap ? Json(scenario.stated(cap->slots)) : Json()},
                  {"trimmed_segments", trimmed->segments},
                  {"bytes_kept", trimmed->bytes_kept},
                  {"worst_cut", trimmed->worst_cut}});
  }
  for (const LayerAllocation& layer : found.limiting.allocation.layers) {
    const Video& video = scenario.video;
    const std::size_t stream = video.stream_of(point["layers"].size());
    point["layers"].push_back(layer_json(scenario, layer));
    if (video.streams.size() > 1) point["layers"].back()["stream"] = video.streams[stream].name;
  }
  // What phones will see, which need not be what the planner was told.
  const auto& groups = found.with_bursts ? found.with_bursts->groups : found.groups;
  if (found.with_bursts) {
    point.update({{"risk", found.with_bursts->risk}, {"mean_kbps", found.with_bursts->mean_kbps}});
  }
  const std::vector<Shedding> shed = peaks_of(planner).shed;
  for (std::size_t i = 0; i < groups.size(); ++i) {
    const auto of_target = [&](double share) {
      return scenario.groups[i].target_layer > 0 ? Json(share) : Json();
    };
    point["groups"].push_back({{"name", scenario.groups[i].name},
                               {"worst_success", of_target(groups[i].worst_success)},
                               {"predicted", of_target(groups[i].mean_success)},
                               {"shed_segments", shed[i].segments()},
                               {"shed_longest", shed[i].longest()}});
    if (has_open_profile(scenario.groups[i].loss))
      point["groups"].back()["profile"] = profile_json(scenario.groups[i].loss)["profile"];
  }
  return point;
}

void add_measurements(const Verdict& verdict, Json& point) {
  constexpr double kMicrosecondsPerSecond = 1e6;
  const Counts& all = verdict.totals.all;
  point.update({{"verdict", name_of(verdict.ruling)},
                {"measured_mean_kbps", all.mean_kbps()},
                {"measured_cpu_us", kMicrosecondsPerSecond * verdict.cpu_seconds() /
                                        static_cast<double>(all.scheduled())}});
  for (std::size_t i = 0; i < verdict.totals.groups.size(); ++i) {
    const GroupTally& group = verdict.totals.groups[i];
    const std::optional<ShareInterval>& interval = group.interval;
    if (Json& predicted = point["groups"][i]["predicted"]; !predicted.is_null())
      predicted = verdict.predicted[i];
    point["groups"][i].update({{"measured", or_null(group.judged.share())},
                               {"measured_low", interval ? Json(interval->low) : Json()},
                               {"measured_high", interval ? Json(interval->high) : Json()}});
    if (group.viewer) point["groups"][i].update(flat_viewer_json(*group.viewer));
  }
}

}  // namespace layercast::inline sweep
