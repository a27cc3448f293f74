#include "web/report_page.h"

#include <algorithm>
#include <map>
#include <utility>

#include "core/scenario/source.h"
#include "results/export/cost_json.h"
#include "results/export/verdict_json.h"
#include "results/verdict/missing_results.h"
#include "web/page.h"
#include "web/report_plan.h"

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
    if (band.counts.present() == 0) continue;
    list.push_back(band_json(scenario, band));
    if (scenario.groups[band.group].loss.radio) list.back()["sinr_db"] = band.mean_sinr_db;
  }
  return list;
}

// Whether the air alone would have broken a group's promise, or was its largest cause.
bool fell_short_over_the_air(const Scenario& scenario, const Verdict& verdict) {
  return std::ranges::any_of(verdict.totals.groups, [&](const GroupTally& group) {
    const Counts& counts = group.judged;
    auto others = counts.misses.by_cause;
    const std::uint64_t sure =
        counts.present() - std::exchange(others[static_cast<std::size_t>(Cause::kInDoubt)], 0);
    if (share_of(counts.reached, sure).value_or(1) >= scenario.promise) return false;
    others[static_cast<std::size_t>(Cause::kFailed)] -= counts.misses.corrupted;
    const std::uint64_t air = counts.misses.by_channel() + counts.misses.not_sent;
    return share_of(air, counts.present()) > 1 - scenario.promise ||
           air >= std::max(std::ranges::max(others), counts.written_off);
  });
}

// For the worst seat, in the worst mode.
double worst_loss(const LossModel& model) {
  double worst = mean_loss(in_mode(model, 0), 1);
  for (std::size_t mode = 1; mode < model.modes.size(); ++mode) {
    worst = std::max(worst, mean_loss(in_mode(model, mode), 1));
  }
  return worst;
}

// Of a run in progress: the hosts whose reports lag the others' by more than a deadline and a
// segment, or have stopped at a fault. With no other host, only the second can show.
Json silent_hosts_json(const RunSettings& settings, const Verdict& verdict) {
  const Scenario& scenario = settings.scenario;
  const std::uint32_t judged = verdict.totals.segments;
  std::map<std::string, double> last_fault_s;
  for (const NodeEvent& fault : verdict.log.events) last_fault_s[fault.node] = fault.at_s;

  Json hosts = Json::array();
  for (std::uint32_t host = 0; host < settings.hosts; ++host) {
    std::uint32_t since = judged;
    std::uint32_t phones = settings.assignment().seats(host);
    if (const auto owed = verdict.unreported.find(host); owed != verdict.unreported.end()) {
      const Range last = owed->second.ranges().back();
      if (last.end == judged) {
        since = last.begin;
        phones = verdict.unreported_phones.at(host);
      }
    }
    const auto fault = last_fault_s.find(host_name(host));
    const bool struck =
        fault != last_fault_s.end() && from_seconds(fault->second) >= scenario.start_of(since);
    const bool lags = scenario.deadline_of(since) < scenario.start_of(judged);
    if (since == scenario.segments || !(struck || lags)) continue;
    hosts.push_back({{"name", host_name(host)}, {"phones", phones}, {"since_segment", since}});
  }
  return hosts;
}

}  // namespace

Json ReportData::of(const Verdict& verdict) {
  const Scenario& scenario = settings_.scenario;
  const std::optional<Plan>& plan = verdict.fullest_plan;
  const std::optional<RunPredictions>& of_run = of_run_.get([&] { return predict_run(settings_); });
  if (of_run && !of_run->groups.empty()) {
    predictions_ = of_run->groups;
  } else if (plan && plan->allocation != predicted_for_) {
    predictions_ = predictions_json(scenario, *plan);
    predicted_for_ = plan->allocation;
  }

  Json data = verdict_json(settings_, verdict);
  data["live"] = extent_ == Extent::kSoFar;
  data["untried"] = extent_ == Extent::kSoFar ? "" : verdict.untried;
  data["segments_judged"] = verdict.totals.segments;
  data["segments_cut_short"] = extent_ == Extent::kSoFar ? 0 : missing_end(verdict).count();
  data["segment_ms"] = scenario.segment_ms;
  data["deadline_ms"] = scenario.deadline_ms;
  data["layers"] = scenario.video.most_layers();
  data["seed"] = std::to_string(scenario.seed);
  data["video_kbps"] = video_kbps(scenario);
  data["budget"] = scenario.stated_budget();
  data["carrier"] = scenario.carrier ? carrier_json(scenario, scenario.budget) : Json();
  data["own_packets"] = !scenario.coding.packets.empty();
  data["misinformed"] = scenario.assumption != Assumption::kNone;
  if (extent_ == Extent::kSoFar) {
    data["silent_hosts"] = silent_hosts_json(settings_, verdict);
  } else if (fell_short_over_the_air(scenario, verdict)) {
    data["advice"] = Json();
  }
  data["plan"] = plan ? plan_json(scenario, *plan) : Json();
  data["peaks"] = of_run ? of_run->peaks : Json();
  data["timeline"] = Json::array();
  for (const TimeBucket& bucket : verdict.totals.timeline) {
    data["timeline"].push_back(bucket_json(scenario, bucket));
  }
  for (std::size_t index = 0; index < scenario.groups.size(); ++index) {
    data["groups"][index]["bands"] = bands_json(scenario, verdict.totals.groups[index]);
    data["groups"][index]["place"] = scenario.groups[index].place_name();
    data["groups"][index]["has_sinr"] = scenario.groups[index].loss.radio.has_value();
    data["groups"][index].update(profile_json(scenario.groups[index].loss));
    data["groups"][index]["corrupted"] = verdict.totals.groups[index].judged.misses.corrupted;
    if (plan) data["groups"][index].update(predictions_[index]);
  }
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    data["channel_events"][index]["worst_loss"] = worst_loss(scenario.events[index].loss);
    data["channel_events"][index]["corrupt"] = scenario.events[index].loss.corrupt;
  }
  return data;
}

std::string report_page(const Json& data) {
  const auto text = [&](const char* key) { return data.at(key).get<std::string>(); };
  return make_page(text("name") + ": " + (data.at("live") == true ? "on air" : text("verdict")),
                   "report", data);
}

}  // namespace layercast::inline web
