#include "web/report_page.h"

#include <algorithm>

#include "core/scenario/source.h"
#include "results/export/verdict_json.h"
#include "web/page.h"
#include "web/report_plan.h"
#include "web/report_predictions.h"

namespace layercast::inline web {
namespace {

using Json = nlohmann::ordered_json;

Json bucket_json(const Scenario& scenario, const TimeBucket& bucket) {
  Json groups = Json::array();
  for (const Counts& counts : bucket.groups) groups.push_back({counts.reached, counts.present()});
  Json json{{"first_segment", bucket.segments.begin},
            {"segments", bucket.segments.size()},
            {"groups", groups},
            {"slowest_decode_ms", bucket.slowest_decode / std::chrono::milliseconds(1)}};
  json.update(counts_json(scenario, bucket.all));
  return json;
}

Json bands_json(const Scenario& scenario, const GroupTally& group) {
  Json list = Json::array();
  for (const BandTally& band : group.bands) {
    if (band.counts.present() > 0) list.push_back(band_json(scenario, band));
  }
  return list;
}

// Any other run was accepted because its budget is enough.
bool budget_may_be_short(const Scenario& scenario) {
  return scenario.best_effort || scenario.assumption != Assumption::kNone ||
         !scenario.coding.packets.empty();
}

bool any_group_is_short(const Scenario& scenario, const Verdict& verdict) {
  return std::ranges::any_of(verdict.totals.groups, [&](const GroupTally& group) {
    return group.judged.share().value_or(1) < scenario.promise;
  });
}

}  // namespace

Json ReportData::of(const Verdict& verdict) {
  const Scenario& scenario = settings_.scenario;
  const std::optional<Plan>& plan = verdict.fullest_plan;
  if (plan && plan->allocation != predicted_for_) {
    predictions_ = predictions_json(scenario, *plan);
    predicted_for_ = plan->allocation;
  }

  Json data = verdict_json(settings_, verdict);
  data["live"] = extent_ == Extent::kSoFar;
  data["segments_judged"] = verdict.totals.segments;
  data["segment_ms"] = scenario.segment_ms;
  data["deadline_ms"] = scenario.deadline_ms;
  data["layers"] = scenario.video.layers();
  data["seed"] = std::to_string(scenario.seed);
  data["video_kbps"] = video_kbps(scenario);
  data["budget"] = scenario.budget;
  data["own_packets"] = !scenario.coding.packets.empty();
  data["short_spread"] = scenario.spread().ms < longest_spread_ms(scenario.deadline_ms);
  data["misinformed"] = scenario.assumption != Assumption::kNone;
  if (extent_ == Extent::kWholeRun && budget_may_be_short(scenario) &&
      any_group_is_short(scenario, verdict)) {
    data["min_budget"] = true_min_budget(scenario);
  }
  data["plan"] = plan ? plan_json(scenario, *plan) : Json();
  data["timeline"] = Json::array();
  for (const TimeBucket& bucket : verdict.totals.timeline) {
    data["timeline"].push_back(bucket_json(scenario, bucket));
  }
  for (std::size_t index = 0; index < scenario.groups.size(); ++index) {
    const Group& group = scenario.groups[index];
    data["groups"][index]["bands"] = bands_json(scenario, verdict.totals.groups[index]);
    data["groups"][index]["worst_loss"] = mean_loss(group.loss, group.coverage);
    if (plan) data["groups"][index].update(predictions_[index]);
  }
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    data["channel_events"][index]["worst_loss"] = mean_loss(scenario.events[index].loss, 1);
  }
  return data;
}

std::string report_page(const Json& data) {
  const auto text = [&](const char* key) { return data.at(key).get<std::string>(); };
  return make_page(text("name") + ": " + (data.at("live") == true ? "on air" : text("verdict")),
                   "report", data);
}

}  // namespace layercast::inline web
