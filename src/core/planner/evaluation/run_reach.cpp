#include "core/planner/evaluation/run_reach.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numbers>
#include <numeric>
#include <utility>

#include "core/base/parallel.h"
#include "core/planner/probability/chance.h"

namespace layercast::inline planner {
namespace {

// Seats at even steps, a word of paths for each. The picks take the mixes in turn.
class Seats {
 public:
  Seats(const UsedSlots& slots, const LossModel& loss, double coverage, std::size_t picks)
      : slots_(slots), loss_(loss), coverage_(coverage), mixes_(picks < 128 ? 2 : 4) {}

  const PathBatch& paths(std::size_t pick, std::uint8_t mode) {
    auto& [drawn_for, batch] = batches_.try_emplace(mode, pick + 1, PathBatch()).first->second;
    if (std::exchange(drawn_for, pick) == pick) return batch;
    PathMix mix;
    for (std::size_t word = 0; word < kLaneWords; ++word) {
      const double seat = word * mixes_ + pick % mixes_;
      mix.phones[word] = {&loss_, coverage_ * (seat + 0.5) / (kLaneWords * mixes_),
                          std::fmod(seat * std::numbers::phi, 1)};
    }
    samplers_.try_emplace({pick % mixes_, mode}, slots_, mix, mode).first->second.draw(pick, batch);
    return batch;
  }

 private:
  const UsedSlots& slots_;
  const LossModel& loss_;
  double coverage_;
  std::size_t mixes_;
  std::map<std::pair<std::size_t, std::uint8_t>, PathSampler> samplers_;
  std::map<std::uint8_t, std::pair<std::size_t, PathBatch>> batches_;
};

double mean_of(const PerLane<float>& values) {
  PerLane<float> ones;
  ones.fill(1);
  return dot(values, ones) / kLanes;
}

// What a phone that loses nothing plays.
double bytes_sent(const PlannedRun& run, std::size_t index) {
  const auto sizes = std::span(run.classes()[index].sizes).first(run.split(index).top);
  if (run.policy().problem().streams() == Streams::kLayered)
    return std::accumulate(sizes.begin(), sizes.end(), 0.0);
  double best = 0;
  for (std::size_t stream = 0; stream < sizes.size(); ++stream)
    best = run.split(index).packets[stream] > 0 ? sizes[stream] : best;
  return best;
}

}  // namespace

RunReach sample_reach(const PlannedRun& run, std::span<const PlacedPick> picks,
                      const LossModel& loss, double coverage, std::uint32_t target) {
  const bool are_apart = run.policy().problem().streams() == Streams::kApart;
  const SparseOdds sparse = run.policy().problem().scenario().coding.density.empty()
                                ? SparseOdds::kBound
                                : SparseOdds::kLikely;
  // What is sent is known, so only what is lost of that is sampled.
  RunReach reach{1 - run.shed_share(target)};
  for (std::size_t index = 0; index < run.classes().size(); ++index)
    reach.bytes += run.classes()[index].share * bytes_sent(run, index);

  Seats seats(run.block().slots, loss, coverage, picks.size());
  for (std::size_t number = 0; number < picks.size(); ++number) {
    const PlacedPick& pick = picks[number];
    const auto fail = [&](const PlacedLayer& layer, PerLane<float>& fails) {
      add_failures(seats.paths(number, layer.allocation.mode), layer, fails, sparse);
      const auto spoiled = static_cast<float>(chance_spoiled(loss, {&layer, 1}));
      for (float& failure : fails) failure += spoiled * (1 - failure);
    };
    const LayerSizes& sizes = run.classes()[pick.index].sizes;
    PerLane<float> fails{};
    PerLane<float> played{};
    for (std::size_t layer = 0; layer < run.split(pick.index).top; ++layer) {
      if (are_apart) fails = {};
      fail(pick.segment->layers[layer], fails);
      for (std::size_t path = 0; path < kLanes; ++path)
        played[path] += (1 - fails[path]) * (sizes[layer] - (are_apart ? played[path] : 0));
      if (layer + 1 != target) continue;
      PerLane<float> off_target = fails;
      const std::span<const PlacedLayer> needed = pick.segment->needed_for(target, loss);
      if (needed.data() != pick.segment->layers.data()) fail(needed.front(), off_target);
      reach.on_target -= pick.weight * mean_of(off_target);
    }
    reach.bytes -= pick.weight * (bytes_sent(run, pick.index) - mean_of(played));
  }
  return {std::clamp(reach.on_target, 0.0, 1.0), std::max(reach.bytes, 0.0)};
}

double sample_kbps(const Scenario& scenario, const PlannedRun& run, std::size_t picks) {
  const std::vector<PlacedPick> placed =
      run.placed_picks(picks_for_each_group(scenario, run, picks));
  std::vector<double> bytes(scenario.groups.size());
  in_parallel(bytes.size(), threads_for(run.block().size()), [&](std::size_t index) {
    const Group& group = scenario.groups[index];
    bytes[index] = group.phones * sample_reach(run, placed, group.loss, 1, 0).bytes;
  });
  return std::accumulate(bytes.begin(), bytes.end(), 0.0) / scenario.phones() * 8 /
         scenario.segment_ms;
}

std::size_t picks_for_each_group(const Scenario& scenario, const PlannedRun& run,
                                 std::size_t wanted) {
  constexpr std::size_t kFewest = 16;
  return batches_for(run.block().slots, Precision::for_groups_of(scenario, wanted).sampling.batches,
                     kFewest);
}

}  // namespace layercast::inline planner
