#include "results/export/verdict_json.h"

#include <algorithm>

#include "core/scenario/moves.h"
#include "core/scenario/schema/schema.h"
#include "results/export/cost_json.h"
#include "results/export/json.h"
#include "results/verdict/missing_results.h"
#include "results/verdict/shedding.h"
#include "results/verdict/stream_costs.h"
#include "results/verdict/trimming.h"
#include "results/verdict/words.h"

namespace layercast::inline results {
namespace {

using Json = nlohmann::ordered_json;

Json phone_json(const Scenario& scenario, const JudgedPhone& result) {
  return {
      {"phone", result.phone},
      {"group", scenario.groups[result.group].name},
      {"mean_loss", result.mean_loss},
      {"present", result.present},
      {"reached", result.reached},
      {"longest_miss",
       {{"first_segment", result.longest_miss.begin}, {"segments", result.longest_miss.size()}}}};
}

Json phones_json(const Scenario& scenario, std::span<const JudgedPhone> results) {
  Json list = Json::array();
  for (const JudgedPhone& result : results) list.push_back(phone_json(scenario, result));
  return list;
}

Json named_json(const NamedCounts& counts) {
  Json json = Json::object();
  for (const auto& [name, count] : counts) json[std::string(name)] = count;
  return json;
}

Json player_json(const VideoPlayer& player) {
  return {{"key_frame_every", player.key_frame_every}, {"hold_s", player.hold_s}};
}

Json figures_json(const ViewerFigures& figures) {
  return {{"longest_stall_s", figures.longest_stall_s},
          {"stalls_per_hour", figures.stalls_per_hour},
          {"stalled_share", figures.stalled_share},
          {"switches_per_minute", figures.switches_per_minute}};
}

Json group_json(const Scenario& scenario, const Verdict& verdict, std::size_t index) {
  const Group& group = scenario.groups[index];
  const GroupTally& tally = verdict.totals.groups[index];
  const WorstPhones::OfGroup& phones = verdict.worst.groups[index];
  const std::optional<ShareInterval>& interval = tally.interval;

  Json json{{"name", group.name},
            {"target_layer", group.target_layer},
            {"phones", tally.judged_phones()}};
  if (const std::string& stream = scenario.video.streams[group.stream].name; !stream.empty())
    json["stream"] = stream;
  if (!scenario.moves.empty()) json["visitors"] = tally.judged_visitors();
  json.update(counts_json(scenario, tally.judged));
  json["replayed_share"] = or_null(verdict.replayed_share(index));
  json["predicted"] = verdict.predicted.empty() || group.target_layer == 0
                          ? Json()
                          : Json(verdict.predicted[index]);
  json["confidence_interval"] = interval ? Json{interval->low, interval->high} : Json();
  json["worst_seats"] = band_json(scenario, tally.worst_band());
  json["worst_phone"] = phones.worst ? phone_json(scenario, *phones.worst) : Json();
  json["phones_below_promise"] = phones.below_promise;
  json["miss_causes"] = named_json(miss_causes(tally.judged));
  json["shed"] = shedding_json(verdict.shed[index]);
  json["shed"]["also_lost"] = tally.judged.lost_while_shed;
  json["viewer"] = viewer_json(tally.viewer);
  json["traces"] = trace_sources(group.loss);
  json["outside_events"] =
      scenario.events.empty() ? Json() : counts_json(scenario, tally.outside_events);
  json["coverage"] = group.coverage;
  json["outside_coverage"] = nullptr;
  if (group.coverage < 1) {
    json["outside_coverage"] = band_json(scenario, tally.rest);
    if (!scenario.moves.empty()) json["outside_coverage"]["visitors"] = tally.rest.visitors;
    json["outside_coverage"]["viewer"] = viewer_json(tally.rest_viewer);
  }
  return json;
}

Json event_json(const Scenario& scenario, const ChannelEvent& event, const EventCost& cost) {
  Json groups = Json::array();
  for (std::size_t index = 0; index < scenario.groups.size(); ++index) {
    groups.push_back({{"name", scenario.groups[index].name},
                      {"struck", std::ranges::count(event.groups, index) > 0}});
    groups.back().update(counts_json(scenario, cost.groups[index]));
  }
  return {{"at_s", event.at_s},
          {"for_s", event.for_s},
          {"first_segment", cost.segments.begin},
          {"segments", cost.segments.size()},
          {"missed", cost.missed},
          {"usual_missed", or_null(cost.usual_missed)},
          {"phones_missed", cost.phones_missed},
          {"missed_segments", ranges_json(cost.missed_segments)},
          {"groups", groups}};
}

Json cost_json(const Scenario& scenario, const std::optional<FaultCost>& cost,
               std::optional<std::size_t> fault = std::nullopt) {
  if (!cost) return nullptr;
  Json hosts = Json::array();
  for (const Range range : cost->hosts.ranges()) {
    for (std::uint32_t host = range.begin; host < range.end; ++host) {
      hosts.push_back(host_name(host));
    }
  }
  Json groups = Json::array();
  for (const auto& [index, misses] : cost->missed) {
    NamedCounts causes = named_counts<Cause>(misses.causes);
    if (misses.written_off > 0) causes.emplace_back("written_off", misses.written_off);
    groups.push_back({{"name", scenario.groups[index].name},
                      {"missed", misses.all()},
                      {"miss_causes", named_json(causes)}});
  }
  FaultNumbers partners = cost->faults;
  std::erase(partners, fault);
  const bool has_more = partners.size() > kPartnersNamed;
  if (has_more) partners.resize(kPartnersNamed);
  return {{"phones", cost->phones},
          {"hosts", hosts},
          {"segments", ranges_json(cost->segments)},
          {"absent", sum_of(cost->absences)},
          {"absences", named_json(named_counts<Absence>(cost->absences))},
          {"degraded", sum_of(cost->causes)},
          {"causes", named_json(named_counts<Cause>(cost->causes))},
          {"unreported", cost->unreported},
          {"missed", cost->all_missed()},
          {"groups", groups},
          {"shared_with", partners},
          {"shared_with_more", has_more}};
}

// What befell the groups' channels and the nodes, and what each cost.
Json incidents_json(const Scenario& scenario, const Verdict& verdict) {
  Json events = Json::array();
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    events.push_back(event_json(scenario, scenario.events[index], verdict.totals.events[index]));
    if (scenario.events[index].planned) events.back()["planned"] = true;
  }
  Json faults = verdict.log.events;
  const std::vector<bool> lacking = faults_lacking_results(scenario, verdict);
  for (std::size_t index = 0; index < faults.size(); ++index) {
    faults[index]["cost"] = cost_json(scenario, verdict.fault_costs[index], index);
    faults[index]["results_missing"] = lacking[index];
  }
  return {{"channel_events", events},
          {"events", faults},
          {"unexplained_cost", cost_json(scenario, verdict.unexplained)}};
}

Json moves_json(const Scenario& scenario) {
  const Itinerary itinerary(scenario);
  Json moves = Json::array();
  for (const Stay& stay : itinerary.stays()) {
    moves.push_back({{"from", scenario.groups[stay.from].name},
                     {"to", scenario.groups[stay.to].name},
                     {"phones", stay.phones.count()},
                     {"first_segment", stay.segments.begin},
                     {"segments", stay.segments.size()}});
  }
  return moves;
}

Json streams_json(const Scenario& scenario, const Verdict& verdict) {
  Json streams = Json::array();
  for (const StreamCost& stream : stream_costs(scenario, verdict)) {
    streams.push_back({{"name", stream.name},
                       {"audience", stream.audience},
                       {"air_share", stream.air_share},
                       {"mean_slots", stream.mean_slots}});
  }
  return streams;
}

Json stand_ins_json(const Verdict& verdict) {
  Json list = Json::array();
  for (const auto& [home, stand_ins] : verdict.stand_ins) {
    for (const auto& [host, stood_in] : stand_ins) {
      list.push_back({{"host", host_name(host)},
                      {"for", host_name(home)},
                      {"segments", ranges_json(stood_in.segments)},
                      {"outcomes", stood_in.outcomes}});
    }
  }
  return list;
}

Json quantiles_json(const Histogram& times) {
  if (times.count() == 0) return nullptr;
  return {{"median", times.quantile_ms(0.5)},
          {"p99", times.quantile_ms(0.99)},
          {"p999", times.quantile_ms(0.999)},
          {"max", times.quantile_ms(1)}};
}

}  // namespace

Json counts_json(const Scenario& scenario, const Counts& counts) {
  return {{"scheduled", counts.scheduled()},
          {"present", counts.present()},
          {"reached", counts.reached},
          {"absent", counts.absent},
          {"unreported", counts.unreported},
          {"written_off", counts.written_off},
          {"share", or_null(counts.share())},
          {"share_of_scheduled", or_null(counts.share_of_scheduled())},
          {"mean_kbps", counts.mean_kbps()},
          {"layer_counts", std::span(counts.layers).first(scenario.video.most_layers() + 1)}};
}

Json viewer_json(const std::optional<Viewer>& viewer) {
  if (!viewer) return nullptr;
  Json json = figures_json(viewer->all);
  json["mean_stall_s"] = viewer->mean_stall_s;
  json["played_kbps"] = viewer->played_kbps;
  json["worst_1_percent"] = figures_json(viewer->worst);
  json["worst_1_percent"]["phones"] = viewer->worst_phones;
  return json;
}

Json band_json(const Scenario& scenario, const BandTally& band) {
  Json json{{"phones", band.phones}, {"mean_loss", band.mean_loss}};
  json.update(counts_json(scenario, band.counts));
  return json;
}

Json verdict_json(const RunSettings& settings, const Verdict& verdict) {
  const Scenario& scenario = settings.scenario;
  const Totals& totals = verdict.totals;
  const Measurements& measured = totals.measurements;
  Json groups = Json::array();
  for (std::size_t index = 0; index < scenario.groups.size(); ++index) {
    groups.push_back(group_json(scenario, verdict, index));
  }
  const auto names_of = [](const std::map<std::uint32_t, RangeSet>& hosts) {
    Json names = Json::array();
    for (const auto& [host, segments] : hosts) names.push_back(host_name(host));
    return names;
  };
  Json reasons = Json::array();
  Json reason_kinds = Json::array();
  for (const Reason& reason : verdict.reasons) {
    reasons.push_back(reason.sentence);
    reason_kinds.push_back(reason.kind);
  }

  Json left_out = Json::array();
  for (const std::uint32_t host : settings.left_out) left_out.push_back(host_name(host));
  const auto if_known = [&](std::uint64_t restarts) {
    return verdict.knows_restarts ? Json(restarts) : Json();
  };

  Json json{
      {"verdict", name_of(verdict.ruling)},
      {"headline", verdict.headline()},
      {"needs_excuses", verdict.needs_excuses},
      {"reasons", reasons},
      {"reason_kinds", reason_kinds},
      {"notes", verdict.notes},
      {"name", scenario.name},
      {"seed", scenario.seed},
      {"promise", scenario.promise},
      {"simulated", settings.simulated},
      {"player", player_json(scenario.player)},
      {"renditions", scenario.video.has_only_renditions()},
      {"phones", scenario.phones()},
      {"segments", scenario.segments},
      {"hosts", settings.hosts},
      {"hosts_left_out", left_out},
      {"phones_per_process", settings.assignment().most_phones_per_process()},
      {"kernel", verdict.log.kernel},
      {"mean_kbps", totals.all.mean_kbps()},
      {"cpu_seconds", verdict.cpu_seconds()},
      {"unreported", totals.all.unreported},
      {"unreported_hosts", names_of(verdict.unreported)},
      {"hosts_gone", names_of(verdict.gone)},
      {"written_off", totals.all.written_off},
      {"causes", named_json(named_counts<Cause>(totals.causes.by_cause))},
      {"not_sent", totals.causes.not_sent},
      {"absent", totals.all.absent},
      {"absent_share", totals.absent_share()},
      {"absences", named_json(named_counts<Absence>(totals.absences))},
      {"restarts", if_known(verdict.log.node_restarts + measured.receiver_restarts)},
      {"node_restarts", if_known(verdict.log.node_restarts)},
      {"receiver_restarts", measured.receiver_restarts},
      {"slowest_resume", verdict.slowest_resume},
      {"stood_in", verdict.stood_in},
      {"stand_ins", stand_ins_json(verdict)},
      {"retried", measured.retried},
      {"head_start_ms", settings.simulated ? Json() : Json(whole_ms(settings.phones_head_start()))},
      {"largest_backlog_ms", verdict.knows_backlog()
                                 ? Json(whole_ms(verdict.largest_backlog(settings.scenario)))
                                 : Json()},
      {"segments_with_two_plans", verdict.two_plans.count()},
      {"decode_ms", quantiles_json(measured.decode_times)},
      {"latency_ms", quantiles_json(measured.latencies)},
      {"feed_delay_ms", quantiles_json(measured.feed_delays)},
      {"acknowledgement_ms", quantiles_json(measured.acknowledgement_times)},
      {"groups", groups},
      {"worst_phones", phones_json(scenario, verdict.worst.by_share)},
      {"longest_misses", phones_json(scenario, verdict.worst.by_longest_miss)}};
  json["trimmed"] = trimmed_json(scenario);
  json["delay_ms"] = viewer_delay_ms(scenario);
  if (Json streams = streams_json(scenario, verdict); !streams.empty()) json["streams"] = streams;
  if (!scenario.moves.empty()) json["moves"] = moves_json(scenario);
  json.update(incidents_json(scenario, verdict));
  return json;
}

}  // namespace layercast::inline results
