#include "core/planner/evaluation/event_edge.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "core/base/random.h"
#include "core/planner/evaluation/path_outcomes.h"
#include "core/planner/evaluation/reach.h"
#include "core/scenario/event_channels.h"

namespace layercast::inline planner {
namespace {

// An event's channel, and when it lasts by the segment's clock.
struct Strike {
  bool covers(double ms) const { return from_ms <= ms && ms < to_ms; }

  const LossModel* loss = nullptr;
  double from_ms = 0;
  double to_ms = 0;
};

std::vector<Strike> strikes_on(const Scenario& scenario, std::uint32_t segment, std::size_t group) {
  constexpr std::chrono::duration<double, std::milli> kMs(1);
  std::vector<Strike> strikes;
  const Duration start = scenario.start_of(segment);
  for (const ChannelEvent& event : scenario.events) {
    if (!event.planned || std::ranges::count(event.groups, group) == 0) continue;
    const Range touched = segments_during(scenario, event);
    if (segment < touched.begin || segment >= touched.end) continue;
    strikes.push_back({&event.loss, (event.start() - start) / kMs, (event.end() - start) / kMs});
  }
  return strikes;
}

// The failures on some paths, with the events on their own slots and on all.
struct Failures {
  double partly = 0;
  double wholly = 0;
};

// `mix` gives the seats.
Failures sample_both_ways(const Broadcast& broadcast, const Group& group,
                          std::span<const Strike> strikes, PathMix mix, std::uint64_t key) {
  PerLane<float> fails_partly{};
  PerLane<float> fails_wholly{};
  for (const PlacedLayer& layer : broadcast.needed_for(group.target_layer, group.loss)) {
    std::uint64_t source = 0;
    const auto draw = [&](const LossModel* loss) {
      for (PhoneModel& phone : mix.phones) phone.loss = loss;
      PathBatch batch;
      PathSampler(broadcast.slots, mix, layer.allocation.mode)
          .draw(Random(Stream::kPlanSearch, {key, source++}).next(), batch);
      return batch;
    };
    PathBatch partly = draw(&group.loss);
    PathBatch wholly = partly;
    for (const Strike& strike : strikes) {
      const PathBatch event = draw(strike.loss);
      for (std::size_t slot = 0; slot < broadcast.slots.size(); ++slot) {
        const bool is_struck = strike.covers(broadcast.slots.ms[slot]);
        for (std::size_t word = 0; word < kLaneWords; ++word) {
          wholly.heard[slot].words[word] &= event.heard[slot].words[word];
          if (is_struck) partly.heard[slot].words[word] &= event.heard[slot].words[word];
        }
      }
    }
    add_failures(partly, layer, fails_partly, SparseOdds::kLikely);
    add_failures(wholly, layer, fails_wholly, SparseOdds::kLikely);
  }
  return {std::accumulate(fails_partly.begin(), fails_partly.end(), 0.0),
          std::accumulate(fails_wholly.begin(), fails_wholly.end(), 0.0)};
}

}  // namespace

double success_at_event_edge(const Scenario& scenario, std::uint32_t segment,
                             const Allocation& allocation, std::size_t group,
                             double wholly_struck) {
  constexpr std::size_t kBatches = 16;
  const Group& its = scenario.groups[group];
  const std::vector<Strike> strikes = strikes_on(scenario, segment, group);
  if (strikes.empty() || its.target_layer == 0) return wholly_struck;
  const Broadcast broadcast(scenario.timeline(), allocation, scenario.ladder_of(its));
  const auto covers_all = [&](const Strike& strike) {
    return std::ranges::all_of(broadcast.slots.ms, [&](double ms) { return strike.covers(ms); });
  };
  if (std::ranges::all_of(strikes, covers_all)) return wholly_struck;

  const std::size_t batches = batches_for(
      broadcast.slots, Precision::for_groups_of(scenario, kBatches).sampling.batches, 1);
  Failures sum{1, 1};
  for (std::size_t batch = 0; batch < batches; ++batch) {
    PathMix mix;
    for (std::size_t word = 0; word < kLaneWords; ++word) {
      const double seat = 0.5 + static_cast<double>(word * batches + batch);
      mix.phones[word] = {&its.loss,
                          its.coverage * seat / static_cast<double>(kLaneWords * batches),
                          std::fmod(seat * std::numbers::phi, 1)};
    }
    const Failures found =
        sample_both_ways(broadcast, its, strikes, mix, segment * batches + batch);
    sum = {sum.partly + found.partly, sum.wholly + found.wholly};
  }
  const double unspoiled =
      1 - chance_spoiled(its.loss, broadcast.needed_for(its.target_layer, its.loss));
  return std::max(unspoiled - (unspoiled - wholly_struck) * sum.partly / sum.wholly, wholly_struck);
}

}  // namespace layercast::inline planner
