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
  const LayerSizes& sizes = run.classes()[index].sizes;
  double bytes = 0;
  for (std::size_t layer = ladder.first; layer < ladder.end && split.sent[layer]; ++layer) {
    if (split.packets[layer] > 0) bytes = (ladder.renditions ? 0 : bytes) + sizes[layer];
  }
  return bytes;
}

}  // namespace

double sample_bytes(const PlannedRun& run, std::span<const PlacedPick> picks, const Group& group,
                    double coverage) {
  const Ladder ladder = run.policy().problem().ladders()[group.stream];
  // What is sent is known, so only what is lost of that is sampled.
  double bytes = 0;
  for (std::size_t index = 0; index < run.classes().size(); ++index)
    bytes += run.classes()[index].share * bytes_sent(run, index, ladder);

  const auto lost_in = [&](Mix& mix, const PlacedPick& pick, std::size_t key) {
    const LayerSizes& sizes = run.classes()[pick.index].sizes;
    PerLane<float> fails{};
    PerLane<float> played{};
    for (std::size_t layer = ladder.first; layer < ladder.end && run.split(pick.index).sent[layer];
         ++layer) {
      const PlacedLayer& placed = pick.segment->layers[layer];
      if (ladder.renditions) fails = {};
      add_failures(mix.paths(key, placed.allocation.mode), placed, fails, SparseOdds::kLikely);
      const auto spoiled = static_cast<float>(chance_spoiled(group.loss, {&placed, 1}));
      for (float& failure : fails) failure += spoiled * (1 - failure);
      for (std::size_t path = 0; path < kLanes; ++path)
        played[path] += (1 - fails[path]) * (sizes[layer] - (ladder.renditions ? played[path] : 0));
    }
    return bytes_sent(run, pick.index, ladder) * mix.share() - mix.sum_of(played);
  };

  // The mixes take the picks in turn. Where there are many, several meet the same pick.
  constexpr std::size_t kFewestPicks = 8;
  const std::vector<WeightedPhone> seats =
      seats_of(group.loss, coverage, picks.size() < 128 ? 16 : 32);
  const std::size_t mixes = seats.size() / kLaneWords;
  const std::size_t stride = std::clamp<std::size_t>(picks.size() / kFewestPicks, 1, mixes);
  double all = 0;
  for (const PlacedPick& pick : picks) all += pick.weight;
  std::vector<double> lost(mixes);
  in_parallel(mixes, threads_for(run.block().size()), [&](std::size_t first) {
    Mix mix(run.block().slots, seats, first);
    double met = 0;
    for (std::size_t number = first % stride; number < picks.size(); number += stride)
      met += picks[number].weight;
    for (std::size_t number = first % stride; number < picks.size(); number += stride)
      lost[first] += picks[number].weight * all / met *
                     lost_in(mix, picks[number], number + first / stride * picks.size());
  });
  return std::max(std::accumulate(lost.begin(), lost.end(), bytes, std::minus()), 0.0);
}

double sample_kbps(const Scenario& scenario, const PlannedRun& run, std::size_t picks) {
  const std::vector<PlacedPick> placed =
      run.placed_picks(picks_for_each_group(scenario, run, picks));
  std::vector<double> bytes(scenario.groups.size());
  in_parallel(bytes.size(), threads_for(run.block().size()), [&](std::size_t index) {
    const Group& group = scenario.groups[index];
    bytes[index] = mean_phones(scenario, group) * sample_bytes(run, placed, group, 1);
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
