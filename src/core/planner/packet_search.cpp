#include "core/planner/packet_search.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "core/planner/chance.h"

namespace layercast::inline planner {
namespace {

// With somewhat fewer packets than the aim needs.
std::vector<LayerAllocation> least_layers(const Trial& trial, const PerPromise& aim) {
  constexpr double kEased = 3;
  const std::vector<double> least = trial.model.cheapest(scaled(aim, kEased)).packets;
  std::vector<LayerAllocation> layers = trial.allocation.layers;
  for (std::size_t layer = 0; layer < layers.size(); ++layer) {
    layers[layer].packets = static_cast<std::uint32_t>(least[layer]);
  }
  return layers;
}

}  // namespace

PacketSearch::PacketSearch(Examiner& examiner, const Shape& shape, const Crowd& crowd,
                           const LayerSizes& sizes, const Trial& start, const PerPromise& aim)
    : examiner_(examiner), shape_(shape), bitrate_(crowd, least_layers(start, aim), sizes) {}

Packets PacketSearch::propose(const Trial& trial, const PerPromise& aim, Start start) const {
  constexpr double kSurelyWithin = 0.995;
  constexpr double kRoundingError = 1e-6;
  const auto allowed = [&](const Packets& packets) { return trial.model.keeps(packets, aim); };
  const Packets now = packets_of(trial.allocation.layers);
  if (start == Start::kFromTrial && total(now) == examiner_.budget() && allowed(now)) {
    return bitrate_.improved(now, allowed);
  }

  Packets least;
  for (const double packets : trial.model.cheapest(scaled(aim, kSurelyWithin)).packets) {
    least.push_back(static_cast<std::uint32_t>(std::ceil(packets - kRoundingError)));
  }
  if (total(least) > examiner_.budget()) least = trial.model.safest(aim, examiner_.budget());
  return bitrate_.best(least, allowed);
}

Trial PacketSearch::follow(const Packets& packets, const Trial& trial) const {
  if (packets == packets_of(trial.allocation.layers)) return trial;
  if (!examined_.contains(packets)) {
    examined_.emplace(packets, examiner_.examine(allocate(trial.allocation.layers, packets, shape_,
                                                          examiner_.budget())));
  }
  Trial next = examined_.at(packets);
  next.model.learn_from(trial.model);
  return next;
}

// The model is made anew around each proposal, until it promises no more than the best so far.
std::optional<Trial> PacketSearch::richest(Trial trial, const PerPromise& aim) const {
  constexpr double kBelowExactAim = 0.999;
  constexpr int kRounds = 7;
  constexpr int kRoundsAfresh = 2;
  constexpr double kWorthwhile = 0.00005;
  PerPromise below = aim;
  for (std::size_t promise = 0; promise < aim.size(); ++promise) {
    below[promise] *= trial.failures[promise].error > 0 ? kBelowAim : kBelowExactAim;
  }
  std::optional<Trial> best;
  double to_beat = std::numeric_limits<double>::lowest();
  for (int round = 0; round < kRounds; ++round) {
    const Packets packets =
        propose(trial, below, round < kRoundsAfresh ? Start::kAfresh : Start::kFromTrial);
    const double score = bitrate_.score(packets);
    if (score <= to_beat) break;
    trial = follow(packets, trial);
    if (trial.excess(aim) > 0) continue;
    best = trial;
    to_beat = score + kWorthwhile;
  }
  return best ? std::optional(shave_small_layers(std::move(*best), below)) : std::nullopt;
}

// The model overrates what one packet of a very few is needed for, so this tries each elsewhere.
Trial PacketSearch::shave_small_layers(Trial trial, const PerPromise& aim) const {
  constexpr std::uint32_t kFew = 24;
  constexpr double kWorthwhile = 0.0003;
  for (std::size_t from = 0; from < trial.allocation.layers.size(); ++from) {
    Packets packets = packets_of(trial.allocation.layers);
    if (packets[from] > kFew || packets[from] <= trial.allocation.layers[from].source_packets) {
      continue;
    }
    std::pair best{bitrate_.score(packets) + kWorthwhile, packets};
    --packets[from];
    for (std::uint32_t& to : packets) {
      ++to;
      best = std::max(best, {bitrate_.score(packets), packets});
      --to;
    }
    if (Trial shaved = follow(best.second, trial); shaved.excess(aim) <= 0) {
      trial = std::move(shaved);
    }
  }
  return trial;
}

double PacketSearch::bitrate_lost(const Trial& trial, const Packets& packets) const {
  const double before = bitrate_.score(packets_of(trial.allocation.layers));
  return std::max(before - bitrate_.score(packets), 0.0) / std::max(before, kLeastChance);
}

}  // namespace layercast::inline planner
