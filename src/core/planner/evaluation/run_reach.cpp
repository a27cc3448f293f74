#include "core/planner/evaluation/run_reach.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numbers>
#include <numeric>
#include <utility>

#include "core/base/parallel.h"
#include "core/planner/channels/phone_sets.h"
#include "core/planner/probability/chance.h"
#include "core/scenario/moves.h"

namespace layercast::inline planner {
namespace {

// Every spot, or else seats that lie closer together towards the worst, where the failures are.
// Their number is a multiple of a batch's words.
std::vector<WeightedPhone> seats_of(const LossModel& loss, double coverage, std::size_t fewest) {
  std::vector<WeightedPhone> kinds = kinds_of_phone(loss, 0, coverage);
  if (kinds.empty()) {
    const auto back_at = [&](double seat) { return seat * seat / (fewest * fewest); };
    for (std::size_t seat = 0; seat < fewest; ++seat) {
      kinds.push_back({{&loss, coverage * (1 - (back_at(seat) + back_at(seat + 1)) / 2)},
                       back_at(seat + 1) - back_at(seat)});
    }
  }
  const std::size_t count = round_up(std::max(kinds.size(), fewest), kLaneWords);
  std::vector<WeightedPhone> seats;
  for (std::size_t seat = 0; seat < count; ++seat) {
    const std::size_t kind = seat % kinds.size();
    seats.push_back({{&loss, kinds[kind].phone.placement, std::fmod(seat * std::numbers::phi, 1)},
                     kinds[kind].weight / divide_up(count - kind, kinds.size())});
  }
  return seats;
}

// A word of paths for each of a few seats, with each path's share of the phones.
class Mix {
 public:
  Mix(const UsedSlots& slots, std::span<const WeightedPhone> seats, std::size_t first)
      : slots_(slots) {
    for (std::size_t word = 0; word < kLaneWords; ++word) {
      const WeightedPhone& seat = seats[word * seats.size() / kLaneWords + first];
      mix_.phones[word] = seat.phone;
      std::fill_n(&shares_[word * kWordLanes], kWordLanes, seat.weight / kWordLanes);
    }
  }

  const PathBatch& paths(std::size_t key, std::uint8_t mode) {
    auto& [drawn_for, batch] = batches_.try_emplace(mode, key + 1, PathBatch()).first->second;
    if (std::exchange(drawn_for, key) != key)
      samplers_.try_emplace(mode, slots_, mix_, mode).first->second.draw(key, batch);
    return batch;
  }

  double share() const { return std::accumulate(shares_.begin(), shares_.end(), 0.0); }
  double sum_of(const PerLane<float>& values) const { return dot(values, shares_); }

 private:
  const UsedSlots& slots_;
  PathMix mix_;
  PerLane<float> shares_{};
  std::map<std::uint8_t, PathSampler> samplers_;
  std::map<std::uint8_t, std::pair<std::size_t, PathBatch>> batches_;
};

// What a phone that loses nothing plays.
double bytes_sent(const PlannedRun& run, std::size_t index, const Ladder& ladder) {
  const Split& split = run.split(index);
  double bytes = 0;
  for (std::size_t layer = ladder.first; layer < ladder.end && split.sent[layer]; ++layer) {
    if (split.packets[layer] > 0)
      bytes = (ladder.renditions ? 0 : bytes) + run.classes()[index].sizes[layer];
  }
  return bytes;
}

}  // namespace

RunReach sample_reach(const PlannedRun& run, std::span<const PlacedPick> picks, const Group& group,
                      double coverage, std::uint32_t target) {
  const LossModel& loss = group.loss;
  const Ladder ladder = run.policy().problem().ladders()[group.stream];
  const bool are_apart = ladder.renditions;
  const std::size_t end = ladder.in_plan(target);
  // What is sent is known, so only what is lost of that is sampled.
  RunReach reach{1 - run.shed_share(end)};
  for (std::size_t index = 0; index < run.classes().size(); ++index)
    reach.bytes += run.classes()[index].share * bytes_sent(run, index, ladder);

  const auto take = [&](Mix& mix, const PlacedPick& pick, std::size_t key, double weight,
                        RunReach& lost) {
    const auto fail = [&](const PlacedLayer& layer, PerLane<float>& fails) {
      add_failures(mix.paths(key, layer.allocation.mode), layer, fails, SparseOdds::kLikely);
      const auto spoiled = static_cast<float>(chance_spoiled(loss, {&layer, 1}));
      for (float& failure : fails) failure += spoiled * (1 - failure);
    };
    const LayerSizes& sizes = run.classes()[pick.index].sizes;
    PerLane<float> fails{};
    PerLane<float> played{};
    PerLane<float> off_target{};
    for (std::size_t layer = ladder.first; layer < ladder.end && run.split(pick.index).sent[layer];
         ++layer) {
      if (are_apart) fails = {};
      fail(pick.segment->layers[layer], fails);
      for (std::size_t path = 0; path < kLanes; ++path)
        played[path] += (1 - fails[path]) * (sizes[layer] - (are_apart ? played[path] : 0));
      if (are_apart && layer >= end)
        std::ranges::transform(off_target, fails, off_target.begin(), std::multiplies());
      if (layer + 1 != end) continue;
      off_target = fails;
      const std::span<const PlacedLayer> needed = pick.segment->needed_in(ladder.first, end, loss);
      if (!are_apart && needed.data() != &pick.segment->layers[ladder.first])
        fail(needed.front(), off_target);
    }
    lost.on_target += weight * mix.sum_of(off_target);
    lost.bytes += weight * (bytes_sent(run, pick.index, ladder) * mix.share() - mix.sum_of(played));
  };

  // The mixes take the picks in turn. Where there are many, several meet the same pick.
  constexpr std::size_t kFewestPicks = 8;
  const std::vector<WeightedPhone> seats = seats_of(loss, coverage, picks.size() < 128 ? 16 : 32);
  const std::size_t mixes = seats.size() / kLaneWords;
  const std::size_t stride = std::clamp<std::size_t>(picks.size() / kFewestPicks, 1, mixes);
  double all = 0;
  for (const PlacedPick& pick : picks) all += pick.weight;
  std::vector<RunReach> lost(mixes);
  in_parallel(mixes, threads_for(run.block().size()), [&](std::size_t first) {
    Mix mix(run.block().slots, seats, first);
    double met = 0;
    for (std::size_t number = first % stride; number < picks.size(); number += stride)
      met += picks[number].weight;
    for (std::size_t number = first % stride; number < picks.size(); number += stride)
      take(mix, picks[number], number + first / stride * picks.size(),
           picks[number].weight * all / met, lost[first]);
  });
  for (const RunReach& its : lost)
    reach = {reach.on_target - its.on_target, reach.bytes - its.bytes};
  return {std::clamp(reach.on_target, 0.0, 1.0), std::max(reach.bytes, 0.0)};
}

double sample_kbps(const Scenario& scenario, const PlannedRun& run, std::size_t picks) {
  const std::vector<PlacedPick> placed =
      run.placed_picks(picks_for_each_group(scenario, run, picks));
  std::vector<double> bytes(scenario.groups.size());
  in_parallel(bytes.size(), threads_for(run.block().size()), [&](std::size_t index) {
    const Group& group = scenario.groups[index];
    bytes[index] = mean_phones(scenario, group) * sample_reach(run, placed, group, 1, 0).bytes;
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
