#include "web/report_predictions.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "core/base/error.h"
#include "core/base/parallel.h"
#include "core/planner/report/headroom.h"
#include "core/planner/report/peaks.h"
#include "core/planner/report/seat_layers.h"
#include "core/planner/run/decision.h"
#include "core/planner/run/planner_memory.h"
#include "core/scenario/source.h"
#include "results/export/cost_json.h"
#include "results/export/json.h"
#include "results/tally/tally.h"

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
  for (const auto& [loss, reach] : quality_by_loss(scenario, group, plan.allocation, losses)) {
    curve.push_back({{"mean_loss", loss}, {"mean_kbps", reach.mean_kbps(scenario, group, sizes)}});
  }
  return curve;
}

// The same for a seat at any SINR, from a little below the group's worst to a little above its
// best.
Json sinr_curve_json(const Scenario& scenario, const Group& group, const SeatMap& seats,
                     const Plan& plan) {
  constexpr int kSteps = 32;
  constexpr double kBeyondDb = 3;
  const LayerSizes sizes = layer_sizes(scenario, plan.segment);
  Json curve = Json::array();
  for (int step = 0; step <= kSteps; ++step) {
    const double sinr_db =
        std::lerp(seats.at(1) - kBeyondDb, seats.at(0) + kBeyondDb, 1.0 * step / kSteps);
    const Reach reach = quality_at_sinr(scenario, group, plan.allocation, sinr_db);
    curve.push_back({{"sinr_db", sinr_db}, {"mean_kbps", reach.mean_kbps(scenario, group, sizes)}});
  }
  return curve;
}

// The page reads 0 as no headroom at all.
Json headroom_json(const Group& group, const Headroom& room) {
  const LossModel own{group.loss.process};
  LossRange now{mean_loss(own, 0), mean_loss(own, group.coverage)};
  for (const ModeLoss& mode : group.loss.modes) {
    if (!mode.trace || !std::holds_alternative<TraceReplay>(own.process)) continue;
    now = {std::min(now.best, mean_loss({*mode.trace}, 0)),
           std::max(now.worst, mean_loss({*mode.trace}, group.coverage))};
  }
  return {{"loss_now", {now.best, now.worst}},
          {"loss", room.no_loss_will_do ? Json(0) : or_null(room.loss)},
          {"fades", room.no_fades_will_do ? Json(0) : or_null(room.fades)},
          {"burst_ms", or_null(room.burst_ms)},
          {"sinr_db", or_null(room.sinr_db)},
          {"no_sinr_will_do", room.no_sinr_will_do},
          {"longest_fades_tried", kLongestFadesTried}};
}

// A page must open whatever has become of the hint.
bool has_decision(const RunSettings& settings) {
  const Scenario assumed = as_assumed(settings.scenario);
  try {
    return parse_decision(settings.planner_hint, Problem(assumed)).has_value();
  } catch (const Error&) {
    return false;
  }
}

Json seats_json(const Planner& planner) {
  Json layers = Json::array();
  for (const LayerSeats& seats : seats_by_layer(planner))
    layers.push_back({{"share", seats.share}, {"weakest_db", seats.weakest_db}});
  return layers;
}

// In the steps of the page's other charts over time.
Json needs_json(const Scenario& scenario, std::span<const std::uint32_t> needs) {
  const std::size_t stride = divide_up(needs.size(), kMaxTimeBuckets);
  Json steps = Json::array();
  for (std::size_t first = 0; first < needs.size(); first += stride) {
    const auto step = needs.subspan(first, std::min(stride, needs.size() - first));
    steps.push_back(
        {{"first_segment", first},
         {"segments", step.size()},
         {"mean", std::lround(scenario.stated(std::accumulate(step.begin(), step.end(), 0.0)) /
                              step.size())},
         {"most", scenario.stated(std::ranges::max(step))}});
  }
  return steps;
}

}  // namespace

std::optional<RunPredictions> predict_run(const RunSettings& settings) {
  if (!has_decision(settings)) return std::nullopt;
  const Scenario& scenario = settings.scenario;
  const Planner planner(scenario, settings.planner_hint);
  const Peaks peaks = peaks_of(planner);
  RunPredictions found{.peaks = {{"min_budget", or_null(scenario.stated(peaks.min_budget))},
                                 {"peak_budget", or_null(scenario.stated(peaks.peak_budget))},
                                 {"video_headroom", or_null(video_headroom(planner))},
                                 {"most_video_headroom", kMostVideoHeadroom},
                                 {"seats", seats_json(planner)}}};
  found.peaks.update(carrier_json(scenario, peaks.min_budget));
  if (size_classes(scenario).size() == 1) {
    // The plan that the page shows may be an event's.
    if (!planner.event_plans().empty()) {
      found.groups = predictions_json(
          scenario, {.allocation = planner.memory().allocation(layer_sizes(scenario, 0))});
    }
    return found;
  }
  if (std::ranges::max(peaks.needs) > 0) found.peaks["needs"] = needs_json(scenario, peaks.needs);
  for (const Headroom& room : headroom(planner))
    found.groups.push_back(
        {{"headroom", headroom_json(scenario.groups[found.groups.size()], room)}});
  return found;
}

std::vector<Json> predictions_json(const Scenario& scenario, const Plan& plan) {
  // Where sizes vary, one segment's bitrate says nothing of the mean that was measured.
  const bool has_curves = scenario.video.sizes.size() == 1 && !scenario.video.varies() &&
                          scenario.groups.size() <= kMaxCurves;
  const std::vector<Headroom> headrooms = headroom(scenario, plan.allocation);
  std::vector<Json> groups(scenario.groups.size());
  in_parallel(groups.size(), kMaxCurves, [&](std::size_t index) {
    groups[index]["headroom"] = headroom_json(scenario.groups[index], headrooms[index]);
    if (!has_curves) return;
    const Group& group = scenario.groups[index];
    groups[index]["curve"] = group.loss.radio
                                 ? sinr_curve_json(scenario, group, *group.loss.radio->seats, plan)
                                 : curve_json(scenario, group, plan);
  });
  return groups;
}

}  // namespace layercast::inline web
