#include "results/export/verdict_json.h"

#include "results/export/json.h"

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

Json group_json(const Scenario& scenario, const Verdict& verdict, std::size_t index) {
  const Group& group = scenario.groups[index];
  const GroupTally& tally = verdict.totals.groups[index];
  const WorstPhones::OfGroup& phones = verdict.worst.groups[index];
  const std::optional<ShareInterval> interval = tally.sample.interval();

  Json json{{"name", group.name},
            {"target_layer", group.target_layer},
            {"phones", tally.judged_phones()}};
  json.update(counts_json(scenario, tally.judged));
  json["predicted"] = verdict.predicted.empty() ? Json() : Json(verdict.predicted[index]);
  json["confidence_interval"] = interval ? Json{interval->low, interval->high} : Json();
  json["worst_seats"] = band_json(scenario, tally.worst_band());
  json["worst_phone"] = phones.worst ? phone_json(scenario, *phones.worst) : Json();
  json["phones_below_promise"] = phones.below_promise;
  if (group.coverage < 1) {
    json["coverage"] = group.coverage;
    json["outside_coverage"] = band_json(scenario, tally.rest);
  }
  return json;
}

template <typename Enum>
Json named_json(std::span<const std::uint64_t> counts) {
  Json json = Json::object();
  for (const auto& [name, count] : named_counts<Enum>(counts)) json[std::string(name)] = count;
  return json;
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
          {"share_of_scheduled", or_null(share_of(counts.reached, counts.scheduled()))},
          {"mean_kbps", counts.mean_kbps()},
          {"layer_counts", std::span(counts.layers).first(scenario.video.layers() + 1)}};
}

Json band_json(const Scenario& scenario, const Band& band) {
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
  Json silent_hosts = Json::array();
  for (const auto& [host, segments] : verdict.unreported) silent_hosts.push_back(host_name(host));

  return {{"verdict", name_of(verdict.ruling)},
          {"reasons", verdict.reasons},
          {"notes", verdict.notes},
          {"name", scenario.name},
          {"seed", scenario.seed},
          {"promise", scenario.promise},
          {"simulated", settings.simulated},
          {"phones", scenario.phones()},
          {"segments", scenario.segments},
          {"hosts", settings.hosts},
          {"phones_per_process", settings.deal().most_phones_per_process()},
          {"kernel", verdict.log.kernel},
          {"mean_kbps", totals.all.mean_kbps()},
          {"cpu_seconds", verdict.cpu_seconds()},
          {"unreported", totals.all.unreported},
          {"unreported_hosts", silent_hosts},
          {"written_off", totals.all.written_off},
          {"causes", named_json<Cause>(totals.causes)},
          {"absent", totals.all.absent},
          {"absent_share", share_of(totals.all.absent, totals.all.scheduled()).value_or(0)},
          {"absences", named_json<Absence>(totals.absences)},
          {"restarts", verdict.log.node_restarts + measured.receiver_restarts},
          {"node_restarts", verdict.log.node_restarts},
          {"receiver_restarts", measured.receiver_restarts},
          {"slowest_resume", verdict.slowest_resume},
          {"segments_with_two_plans", verdict.two_plans.count()},
          {"decode_ms", quantiles_json(measured.decode_times)},
          {"feed_delay_ms", quantiles_json(measured.feed_delays)},
          {"acknowledgement_ms", quantiles_json(measured.acknowledgement_times)},
          {"groups", groups},
          {"worst_phones", phones_json(scenario, verdict.worst.by_share)},
          {"longest_misses", phones_json(scenario, verdict.worst.by_longest_miss)},
          {"events", verdict.log.events}};
}

}  // namespace layercast::inline results
