#include "web/report_page.h"

#include <nlohmann/json.hpp>

#include "results/verdict_json.h"
#include "web/page.h"

namespace layercast {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t kScheduleParts = 100;

Json stretch_json(const Scenario& scenario, const Stretch& stretch) {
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
  for (const Band& band : group.bands) {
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

}  // namespace

Json report_data(const RunSettings& settings, const Verdict& verdict, Extent extent) {
  const Scenario& scenario = settings.scenario;
  Json data = verdict_json(settings, verdict);
  data["live"] = extent == Extent::kSoFar;
  data["segments_judged"] = verdict.totals.segments;
  data["segment_ms"] = scenario.segment_ms;
  data["deadline_ms"] = scenario.deadline_ms;
  data["layers"] = scenario.video.layers();
  data["plan"] = verdict.fullest_plan ? plan_json(*verdict.fullest_plan) : Json();
  data["timeline"] = Json::array();
  for (const Stretch& stretch : verdict.totals.timeline) {
    data["timeline"].push_back(stretch_json(scenario, stretch));
  }
  for (std::size_t index = 0; index < scenario.groups.size(); ++index) {
    data["groups"][index]["bands"] = bands_json(scenario, verdict.totals.groups[index]);
  }
  return data;
}

std::string report_page(const Json& data) {
  const auto text = [&](const char* key) { return data.at(key).get<std::string>(); };
  return make_page(text("name") + ": " + (data.at("live") == true ? "on air" : text("verdict")),
                   {"report_groups.js", "report_time.js", "report_plan.js", "report.js"}, data);
}

}  // namespace layercast
