#include "core/scenario/file/late_packets.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "core/scenario/tables/figures.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

// For each source packet, in the hardest of the blocks that must get through.
double slots_needed(const LossTrace& spot, std::uint32_t delay_ms, double block_packets,
                    double plan_for) {
  constexpr double kLeastHeard = 0.01;
  const std::span<const std::uint8_t> fates = spot.fates();
  const auto length = std::clamp<std::size_t>(std::llround(block_packets), 1, fates.size());
  const auto is_lost = [&](std::size_t at) { return !is_heard_within(delay_ms, fates[at]); };
  std::vector<double> losses;
  std::size_t lost = 0;
  for (std::size_t at = 0, next = length; at < fates.size(); ++at) {
    lost += is_lost(at);
    if (at >= length) lost -= is_lost(at - length);
    if (at + 1 < next) continue;
    losses.push_back(static_cast<double>(lost) / static_cast<double>(length));
    next += length / 8 + 1;
  }
  return 1 / (1 + kLeastHeard - median(std::move(losses), plan_for));
}

void for_each_replay(Scenario& scenario, const auto& visit) {
  for_each_channel(scenario, [&](LossModel& model) {
    if (auto* replay = std::get_if<TraceReplay>(&model.process)) visit(*replay);
    for (ModeLoss& mode : model.modes) {
      if (mode.trace) visit(*mode.trace);
    }
  });
}

bool has_held_packets(const TraceReplay& replay) {
  return std::ranges::any_of(replay.spots, [](const auto& spot) { return spot->delay_ms() > 0; });
}

}  // namespace

std::uint32_t cheapest_delay_ms(std::span<const TraceReplay> replays, const Scenario& scenario) {
  std::set<std::uint32_t> delays{scenario.held_ms};
  for (const TraceReplay& replay : replays) {
    for (const auto& spot : replay.spots) {
      for (const std::uint8_t fate : spot->fates()) {
        if (delay_ms_of(fate) > scenario.held_ms && delay_ms_of(fate) <= scenario.most_held_ms())
          delays.insert(delay_ms_of(fate));
      }
    }
  }
  if (scenario.spread_ms || delays.size() == 1) return *delays.rbegin();
  std::pair<double, std::uint32_t> best{INFINITY, 0};
  for (const std::uint32_t delay_ms : delays) {
    const double block_ms = scenario.segment_ms +
                            longest_spread_ms(scenario.deadline_ms, scenario.segment_ms, delay_ms);
    double slots = 0;
    for (const TraceReplay& replay : replays) {
      for (const auto& spot : replay.spots)
        slots += slots_needed(*spot, delay_ms, block_ms / replay.interval_ms, scenario.plan_for);
    }
    // Other groups' fades cost more in a shorter block too.
    best = std::min(best, {slots / std::sqrt(std::sqrt(block_ms)), delay_ms});
  }
  return best.second;
}

TraceReplay heard_within(std::uint32_t delay_ms, TraceReplay replay,
                         std::vector<std::string>& notes) {
  for (std::shared_ptr<const LossTrace>& spot : replay.spots) {
    if (spot->delay_ms() == 0) continue;
    std::vector<std::uint8_t> lost;
    lost.reserve(spot->packets());
    for (const std::uint8_t fate : spot->fates()) lost.push_back(!is_heard_within(delay_ms, fate));
    auto in_time = std::make_shared<const LossTrace>(std::move(lost), spot->source());
    std::string note =
        fmt::format("{}: packets were held for up to {} ms.", spot->source(), spot->delay_ms());
    if (delay_ms > 0) note += fmt::format(" Each segment's sending ends {} ms sooner.", delay_ms);
    if (const std::size_t late = in_time->losses() - spot->losses(); late > 0) {
      note += fmt::format(
          " The {} that came later {}as lost. A longer deadline or a shorter "
          "spread leaves more time.",
          counted(late, "packet"), late == 1 ? "counts " : "count ");
    }
    notes.push_back(std::move(note));
    spot = std::move(in_time);
  }
  std::ranges::stable_sort(replay.spots, {}, [](const auto& spot) { return spot->rank(); });
  return replay;
}

void allow_for_delays(Scenario& scenario, std::vector<std::string>& notes) {
  bool is_needed = false;
  for_each_replay(scenario, [&](const auto& replay) { is_needed |= has_held_packets(replay); });
  if (!is_needed) return;
  Scenario planned = as_assumed(scenario);
  std::vector<TraceReplay> replays;
  for_each_replay(planned, [&](const TraceReplay& replay) { replays.push_back(replay); });
  scenario.held_ms = cheapest_delay_ms(replays, scenario);
  std::map<decltype(TraceReplay::spots), TraceReplay> known;  // Spots that were shared stay so.
  for_each_replay(scenario, [&](TraceReplay& replay) {
    const auto [entry, is_new] = known.try_emplace(replay.spots);
    if (is_new) entry->second = heard_within(scenario.held_ms, replay, notes);
    replay = entry->second;
  });
}

}  // namespace layercast::inline scenario
