#include <fmt/core.h>

#include "cli/plan_output.h"
#include "core/coding/code_record.h"
#include "core/scenario/schema/schema.h"
#include "results/export/cost_json.h"
#include "results/export/json.h"
#include "results/verdict/shedding.h"
#include "results/verdict/trimming.h"

namespace layercast::inline cli {
namespace {

using Json = nlohmann::ordered_json;

Json mode_json(const Scenario& scenario, std::size_t mode) {
  return scenario.modes.empty() ? Json() : Json(scenario.modes[mode].name);
}

Json layers_json(const Scenario& scenario, const SegmentView& view) {
  Json layers = Json::array();
  for (const LayerAllocation& layer : view.allocation.layers) {
    layers.push_back({{"source_packets", layer.source_packets},
                      {"packets", layer.packets},
                      {"fec_overhead", or_null(fec_overhead(layer))},
                      {"mode", mode_json(scenario, layer.mode)},
                      {"packet_bytes", scenario.packet_bytes_in(layer.mode)},
                      {"mean_multiply_adds", view.mean_multiply_adds[layers.size()]}});
    layers.back().update(code_json(layer.code));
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
                      {"mean_kbps", prediction.judged_kbps},
                      {"mean_kbps_is", name_of(prediction.kbps_certainty)},
                      {"risk", prediction.risk}});
    if (group.target_layer > 0) continue;
    for (const char* key : {"worst_success", "worst_success_is", "mean_success", "mean_success_is"})
      groups.back()[key] = nullptr;
  }
  return groups;
}

Json headroom_json(const Headroom& room) {
  Json hopeless = Json::array();
  if (room.no_loss_will_do) hopeless.push_back("loss");
  if (room.no_fades_will_do) hopeless.push_back("burst_ms");
  if (room.no_sinr_will_do) hopeless.push_back("sinr_db");
  return {{"loss", or_null(room.loss)},
          {"burst_ms", or_null(room.burst_ms)},
          {"sinr_db", or_null(room.sinr_db)},
          {"none_will_do", hopeless}};
}

// The layer of each slot from the segment's start, with 0 for one that is idle or another
// segment's.
std::vector<std::uint8_t> schedule_over_span(const Scenario& scenario,
                                             const Allocation& allocation) {
  const Timeline timeline = scenario.timeline();
  std::vector<std::uint8_t> schedule(scenario.stated(timeline.span_slots()));
  for (std::uint32_t slot = 0; slot < timeline.slots(); ++slot) {
    std::fill_n(&schedule[scenario.stated(timeline.offsets()[slot])], scenario.packet_slots(),
                allocation.schedule[slot]);
  }
  return schedule;
}

void add_sharing(const PlanReport& report, const Sharing& sharing, Json& json) {
  const Scenario& scenario = report.scenario;
  const Video& video = scenario.video;
  const std::vector<double> kbps = report.scenario.layer_kbps();
  for (std::size_t stream = 0; stream < video.streams.size(); ++stream) {
    json["streams"].push_back(
        {{"name", video.streams[stream].name},
         {"layer_kbps", video.ladder(stream).part_of(kbps)},
         {"renditions", video.streams[stream].renditions},
         {"air_share", sharing.streams[stream].share},
         {"min_budget_alone", or_null(scenario.stated(sharing.streams[stream].min_budget_alone))}});
  }
  json["separate_budgets"] = or_null(scenario.stated(sharing.separate_budgets()));
  json["sharing_saves"] = or_null(sharing.saved_by(report.assessment.min_budget));
  for (std::size_t layer = 0; layer < video.layers(); ++layer)
    json["layers"][layer]["stream"] = video.streams[video.stream_of(layer)].name;
  for (std::size_t index = 0; const Group& group : report.scenario.groups)
    json["groups"][index++]["stream"] = video.streams[group.stream].name;
}

Json alternatives_json(const Alternatives& alternatives) {
  return {{"video_share", or_null(alternatives.video_share)},
          {"limiting_target", or_null(alternatives.limiting_target)},
          {"top_target", or_null(alternatives.top_target)},
          {"coverage", or_null(alternatives.coverage)},
          {"spread_ms", or_null(alternatives.spread_ms)},
          {"capped", alternatives.capped ? Json(true) : Json()},
          {"shed_peaks", alternatives.shed_peaks ? Json(true) : Json()}};
}

}  // namespace

void print_plan_json(const PlanReport& report) {
  const Scenario& scenario = report.scenario;
  const Assessment& assessment = report.assessment;
  Json json{{"name", scenario.name},
            {"feasible", assessment.feasible},
            {"budget", scenario.stated_budget()},
            {"packet_slots", scenario.packet_slots()},
            {"air_kbps", assessment.air_kbps},
            {"spread_ms", scenario.spread().ms},
            {"protect", scenario.protect == Protect::kGroup ? "group" : "worst-phone"},
            {"air_share", scenario.timing().air_share()},
            {"layer_kbps", scenario.layer_kbps()},
            {"renditions", scenario.video.has_only_renditions()},
            {"min_budget", or_null(scenario.stated(assessment.min_budget))},
            {"min_budget_kbps", or_null(assessment.min_budget_kbps)},
            {"wire_kbps", or_null(assessment.wire_kbps)},
            {"delay_ms", viewer_delay_ms(scenario)},
            {"min_budget_at_promise", or_null(scenario.stated(assessment.min_budget_at_promise))},
            {"peak_budget", or_null(scenario.stated(assessment.peak_budget))},
            {"guard", or_null(report.peaks.guard)},
            {"video_headroom", or_null(report.video_headroom)},
            {"limiting_group",
             assessment.limiting_group.empty() ? Json() : Json(assessment.limiting_group)},
            {"limiting_segment", assessment.limiting.segment},
            {"risk", assessment.risk},
            {"events_left_out", scenario.unplanned_events()},
            {"mean_kbps", assessment.mean_kbps},
            {"segment", report.shown.segment},
            {"layers", layers_json(scenario, report.shown)},
            {"groups", groups_json(scenario, assessment.groups)}};
  for (std::size_t index = 0; index < scenario.groups.size(); ++index) {
    json["groups"][index].update({{"headroom", headroom_json(report.headrooms[index])},
                                  {"shed", shedding_json(report.peaks.shed[index])},
                                  {"traces", trace_sources(scenario.groups[index].loss)}});
    json["groups"][index].update(profile_json(scenario.groups[index].loss));
  }
  json["if_named"] = Json::array();
  for (const NamedRadio& named : report.if_named) {
    json["if_named"].push_back({{"profile", name_of(named.profile)},
                                {"antennas", named.adds_an_antenna ? Json(2) : Json()},
                                {"min_budget", or_null(scenario.stated(named.slots))},
                                {"mhz", or_null(scenario.mhz(named.slots))}});
  }
  json["cap"] = report.cap ? Json(cap_document(scenario.stated(*report.cap))) : Json();
  json["trimmed"] = trimmed_json(scenario);
  if (report.sharing) add_sharing(report, *report.sharing, json);
  for (std::size_t part = 1; const EventPlan& plan : report.event_plans) {
    Json events;
    for (const std::size_t event : plan.events) events.push_back(event + 1);
    const RunPart& its = assessment.parts[part++];
    json["planned_events"].push_back({{"events", events},
                                      {"segments", ranges_json(plan.segments)},
                                      {"min_budget", or_null(scenario.stated(its.min_budget))},
                                      {"mean_kbps", its.mean_kbps}});
  }
  if (report.cheaper) {
    json["cheaper_decoding"] = {{"budget", scenario.stated(report.cheaper->budget)},
                                {"times_faster", report.cheaper->times_faster}};
  }
  if (const std::optional<SingleMode>& single = report.single_mode; !scenario.modes.empty()) {
    json["best_single_mode"] = {
        {"mode", single ? mode_json(scenario, single->mode) : Json()},
        {"min_budget", single ? Json(scenario.stated(single->min_budget)) : Json()}};
  }
  if (const std::optional<Prediction>& truth = assessment.with_bursts) {
    json["with_bursts"] = {{"risk", truth->risk},
                           {"mean_kbps", truth->mean_kbps},
                           {"groups", groups_json(scenario, truth->groups)}};
  }
  if (report.alternatives) json["would_fit"] = alternatives_json(*report.alternatives);
  if (report.alternatives && scenario.carrier && scenario.carrier->is_standard) {
    const auto offers = [](const LargerCarrier& larger) {
      return Json{{"subframes", or_null(larger.subframes)},
                  {"share", or_null(larger.share)},
                  {"mhz", or_null(larger.mhz)}};
    };
    json["would_fit"].update(offers(report.larger.has_budget ? LargerCarrier() : report.larger));
    if (report.larger.has_budget) json["would_fit"]["without_budget"] = offers(report.larger);
  }
  for (std::size_t layer = 0; layer < report.seat_shares.size(); ++layer)
    json["layers"][layer]["seat_share"] = report.seat_shares[layer];
  json.update(carrier_json(scenario, assessment.min_budget));
  for (const std::uint8_t mode : assessment.min_budget_modes)
    json["min_budget_modes"].push_back(scenario.modes[mode].name);
  if (!report.comparison.empty()) json["compare"] = rivals_json(scenario, report.comparison);
  for (const Comparison& row : report.comparison) {
    if (row.name == (scenario.video.has_only_renditions() ? "layered" : "simulcast"))
      json["simulcast_wins_at_overhead"] = or_null(row.wins_at_overhead);
  }
  for (const char* key : {"cheaper_decoding", "best_single_mode", "with_bursts", "would_fit"})
    json.emplace(key, nullptr);
  for (Json& layer : json["layers"]) layer.emplace("seat_share", nullptr);
  json["schedule"] = schedule_over_span(scenario, report.shown.allocation);
  fmt::print("{}\n", json_text(json));
}

}  // namespace layercast::inline cli
