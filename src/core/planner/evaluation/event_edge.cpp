#include "core/planner/evaluation/event_edge.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numbers>
#include <numeric>

#include "core/base/random.h"
#include "core/planner/evaluation/path_outcomes.h"
#include "core/planner/evaluation/reach.h"
#include "core/scenario/event_channels.h"

namespace layercast::inline planner {
namespace {

// An event, and when it lasts by the segment's clock.
struct Strike {
  bool covers(double ms) const { return from_ms <= ms && ms < to_ms; }

  void add(const PathBatch& its_paths, const UsedSlots& slots, PathBatch& paths) const {
    for (std::size_t slot = 0; slot < slots.size(); ++slot) {
      if (!covers(slots.ms[slot])) continue;
      for (std::size_t word = 0; word < kLaneWords; ++word)
        paths.heard[slot].words[word] &= its_paths.heard[slot].words[word];
    }
  }

  std::size_t event = 0;
  double from_ms = 0;
  double to_ms = 0;
};

std::vector<Strike> strikes_on(const Scenario& scenario, std::uint32_t segment, std::size_t group) {
  constexpr std::chrono::duration<double, std::milli> kMs(1);
  std::vector<Strike> strikes;
  const Duration start = scenario.start_of(segment);
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    const ChannelEvent& event = scenario.events[index];
    if (!event.planned || std::ranges::count(event.groups, group) == 0) continue;
    const Range touched = segments_during(scenario, event);
    if (segment < touched.begin || segment >= touched.end) continue;
    strikes.push_back({index, (event.start() - start) / kMs, (event.end() - start) / kMs});
  }
  return strikes;
}

// Beside other fades, a plan gives every phone the worst of a range of fades.
bool is_best_seat_overstated(const Scenario& scenario, std::size_t group,
                             std::span<const Strike> strikes) {
  constexpr double kRounding = 1e-9;
  const auto heard = [](const LossModel& loss) { return 1 - mean_loss(in_mode(loss, 0), 0); };
  std::vector<std::size_t> events;
  double truly = heard(scenario.groups[group].loss);
  for (const Strike& strike : strikes) {
    events.push_back(strike.event);
    truly *= heard(scenario.events[strike.event].loss);
  }
  return heard(channel_of(scenario, group, events).loss) < truly - kRounding;
}

// In one batch of paths, to which `mix` gives the seats.
double sampled_failures(const Scenario& scenario, const Broadcast& broadcast, const Group& group,
                        std::span<const Strike> strikes, PathMix mix, std::uint64_t key) {
  PerLane<float> fails{};
  std::map<std::uint8_t, PathBatch> by_mode;
  for (const PlacedLayer& layer : broadcast.needed_for(group.target_layer, group.loss)) {
    std::uint64_t source = 0;
    const auto draw = [&](const LossModel* loss) {
      for (PhoneModel& phone : mix.phones) phone.loss = loss;
      PathBatch batch;
      PathSampler(broadcast.slots, mix, layer.allocation.mode)
          .draw(Random(Stream::kPlanSearch, {key, source++}).next(), batch);
      return batch;
    };
    PathBatch& paths = by_mode[layer.allocation.mode];
    if (paths.heard.empty()) {
      paths = draw(&group.loss);
      for (const Strike& strike : strikes)
        strike.add(draw(&scenario.events[strike.event].loss), broadcast.slots, paths);
    }
    add_failures(paths, layer, fails, SparseOdds::kLikely);
  }
  return std::accumulate(fails.begin(), fails.end(), 0.0);
}

}  // namespace

double success_under_events(const Scenario& scenario, std::uint32_t segment,
                            const Allocation& allocation, std::size_t group, double as_planned) {
  constexpr std::size_t kBatches = 16;
  const Group& its = scenario.groups[group];
  const std::vector<Strike> strikes = strikes_on(scenario, segment, group);
  if (strikes.empty() || its.target_layer == 0) return as_planned;
  const Broadcast broadcast(scenario.timeline(), allocation, scenario.ladder_of(its));
  const auto covers_all = [&](const Strike& strike) {
    return std::ranges::all_of(broadcast.slots.ms, [&](double ms) { return strike.covers(ms); });
  };
  if (std::ranges::all_of(strikes, covers_all) &&
      !is_best_seat_overstated(scenario, group, strikes))
    return as_planned;

  const std::size_t batches = batches_for(
      broadcast.slots, Precision::for_groups_of(scenario, kBatches).sampling.batches, 1);
  double failures = 0;
  for (std::size_t batch = 0; batch < batches; ++batch) {
    PathMix mix;
    for (std::size_t word = 0; word < kLaneWords; ++word) {
      const double seat = 0.5 + static_cast<double>(word * batches + batch);
      mix.phones[word] = {&its.loss,
                          its.coverage * seat / static_cast<double>(kLaneWords * batches),
                          std::fmod(seat * std::numbers::phi, 1)};
    }
    failures += sampled_failures(scenario, broadcast, its, strikes, mix, segment * batches + batch);
  }
  const double unspoiled =
      1 - chance_spoiled(its.loss, broadcast.needed_for(its.target_layer, its.loss));
  // Where the sample is too small to see a failure, those of the plan stay.
  const double planned = std::max(unspoiled - as_planned, 0.0);
  const double expected = planned * static_cast<double>(batches * kLanes);
  return std::max(unspoiled - planned * (unspoiled * failures + 1) / (expected + 1), as_planned);
}

}  // namespace layercast::inline planner
