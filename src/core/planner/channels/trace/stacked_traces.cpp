#include "core/planner/channels/trace/stacked_traces.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "core/channel/fit/fit.h"
#include "core/scenario/limits.h"

namespace layercast::inline planner {
namespace {

using Replays = std::vector<TraceReplay>;

// Each pass goes through the longest once, with other offsets between them.
TraceReplay stacked(const Replays& replays) {
  constexpr std::size_t kPasses = 8;
  constexpr std::size_t kFewSpots = 60;
  if (replays.size() == 1) return replays.front();
  std::size_t spots = 1;
  double longest_ms = 0;
  for (const TraceReplay& replay : replays) {
    const std::size_t own = replay.spots.size();
    spots = std::min(std::lcm(spots, own), std::max({spots, own, kFewSpots}));
    for (const auto& spot : replay.spots)
      longest_ms = std::max(longest_ms, replay.duration_ms(*spot));
  }
  const double finest_ms = std::ranges::min(replays, {}, &TraceReplay::interval_ms).interval_ms;
  TraceReplay sum{.interval_ms =
                      std::max(finest_ms, longest_ms * spots * kPasses / kMaxTracePackets)};
  const auto packets = static_cast<std::size_t>(std::ceil(longest_ms / sum.interval_ms));
  while (sum.spots.size() < spots) {
    std::vector<std::uint8_t> lost(kPasses * packets);
    for (std::size_t index = 0; index < replays.size(); ++index) {
      const auto fates = replays[index].spot_at((sum.spots.size() + 0.5) / spots).lost();
      const double pace = sum.interval_ms / replays[index].interval_ms;
      for (std::size_t pass = 0; pass < kPasses; ++pass) {
        const double start = std::floor(std::numbers::phi * pass * index * fates.size());
        for (std::size_t at = 0; at < packets; ++at) {
          const auto own = static_cast<std::size_t>(start + (at + 0.5) * pace);
          lost[pass * packets + at] |= fates[own % fates.size()];
        }
      }
    }
    sum.spots.push_back(std::make_shared<const LossTrace>(std::move(lost)));
  }
  return sum;
}

Replays replays_of(const std::vector<LossModel>& parts, std::optional<std::size_t> mode = {}) {
  Replays replays;
  for (const LossModel& part : parts) {
    const LossProcess process = mode ? in_mode(part, *mode).process : part.process;
    if (const auto* replay = std::get_if<TraceReplay>(&process)) replays.push_back(*replay);
  }
  return replays;
}

LossModel without_traces(LossModel model) {
  if (std::holds_alternative<TraceReplay>(model.process)) model.process = IndependentLoss();
  for (ModeLoss& mode : model.modes) mode.trace.reset();
  return model;
}

// The first part gets all the traces, and its own process becomes a further part.
std::vector<LossModel> with_traces_in_first(const std::vector<LossModel>& parts) {
  std::vector<LossModel> moved;
  std::ranges::transform(parts, std::back_inserter(moved), without_traces);
  moved.push_back({moved.front().process});
  const Replays replays = replays_of(parts);
  moved.front().process = replays.empty() ? LossProcess() : stacked(replays);
  std::vector<ModeLoss>& modes = moved.front().modes;
  for (const LossModel& part : parts) {
    modes.resize(std::max(modes.size(), part.modes.size()));
    for (std::size_t mode = 0; mode < part.modes.size(); ++mode) {
      if (part.modes[mode].trace && !modes[mode].trace)
        modes[mode].trace = stacked(replays_of(parts, mode));
    }
  }
  return moved;
}

// By the trace that loses most, for every mode. False if its losses have a rhythm, which `fit`
// misjudges.
bool fit_traces(const Scenario& scenario, LossModel& model) {
  Replays replays = replays_of({model});
  for (const ModeLoss& mode : model.modes) {
    if (mode.trace) replays.push_back(*mode.trace);
  }
  if (replays.empty()) return true;
  const TraceReplay worst = std::ranges::max(
      replays, {}, [](const TraceReplay& replay) { return replay.spots.back()->mean_loss(); });
  const TraceFit fit = fit_trace(
      worst, {.segment_ms = 1.0 * scenario.segment_ms,
              .plan_for = scenario.plan_for,
              .spread_ms = 1.0 * longest_spread_ms(scenario.deadline_ms, scenario.segment_ms),
              .promise = scenario.promise});
  model = without_traces(model);
  model.process = TimedBursts{{fit.loss, fit.loss}, fit.burst_ms};
  return std::ranges::none_of(
      fit.disagreements, [](const std::string& how) { return how.find("rhythm") != how.npos; });
}

}  // namespace

std::vector<EventChannel> with_traces_stacked(const Scenario& scenario,
                                              std::vector<EventChannel> channels) {
  for (EventChannel& channel : channels) {
    if (channel.is_bound) continue;
    std::vector parts{scenario.groups[channel.group].loss};
    for (const std::size_t event : channel.events) parts.push_back(scenario.events[event].loss);
    parts = with_traces_in_first(parts);
    if (parts.front().radio && !fit_traces(scenario, parts.front())) continue;

    Scenario alike = scenario;
    alike.groups[channel.group].loss = parts.front();
    std::vector<std::size_t> events;
    for (const LossModel& part : std::span(parts).subspan(1)) {
      events.push_back(alike.events.size());
      alike.events.emplace_back().loss = part;
    }
    channel.loss = channel_of(alike, channel.group, events).loss;
  }
  return channels;
}

}  // namespace layercast::inline planner
