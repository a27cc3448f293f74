#include "core/planner/seat.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

#include "core/base/portable_math.h"

namespace layercast::inline planner {
namespace {

// The strongest tilt draws losses about as rare as one segment in a thousand.
constexpr double kDivergence = 7;
// Each word's share of it. The true chain is among them, which bounds every weight (Hesterberg's
// defensive mixture) and finds the failures that have little to do with the total loss.
constexpr std::array<double, kLaneWords> kTilts{0, 0, 0.5, 0.65, 0.8, 0.9, 0.95, 1};

Random random_for(const Sample& sample, std::uint32_t block) {
  return {sample.stream, {sample.round, block}};
}

PathBlock of_equal_weight(std::vector<Lanes> heard) {
  PathBlock paths{.heard = std::move(heard)};
  paths.weight.fill(1);
  return paths;
}

// Turns 64 words of 64 bits about their diagonal (Hacker's Delight, section 7-3).
void transpose(std::array<std::uint64_t, kWordLanes>& words) {
  std::uint64_t mask = 0xffffffff;
  for (std::size_t width = kWordLanes / 2; width != 0; width /= 2, mask ^= mask << width) {
    for (std::size_t row = 0; row < kWordLanes; row = (row + width + 1) & ~width) {
      const std::uint64_t swapped = ((words[row] >> width) ^ words[row + width]) & mask;
      words[row] ^= swapped << width;
      words[row + width] ^= swapped;
    }
  }
}

PathBlock replay(const Channel& channel, std::uint32_t slots, const Sample& sample,
                 std::uint32_t block) {
  const double shift = random_for(sample, 0).uniform();
  std::vector<Lanes> heard(slots);
  std::array<Reception, kWordLanes> receptions;
  for (std::size_t word = 0; word < kLaneWords; ++word) {
    for (std::size_t lane = 0; lane < kWordLanes; ++lane) {
      const std::size_t path = block * kLanes + word * kWordLanes + lane;
      channel.replay((path + shift) / (sample.blocks * kLanes), receptions[lane]);
    }
    for (std::size_t first = 0; first < slots; first += kWordLanes) {
      std::array<std::uint64_t, kWordLanes> square;
      for (std::size_t lane = 0; lane < kWordLanes; ++lane) {
        square[lane] = receptions[lane].heard[first / kWordLanes];
      }
      transpose(square);
      for (std::size_t slot = first; slot < std::min<std::size_t>(slots, first + kWordLanes);
           ++slot) {
        heard[slot].words[word] = square[slot - first];
      }
    }
  }
  return of_equal_weight(std::move(heard));
}

}  // namespace

Seat::Seat(const LossModel& model, const FrameTiming& timing, double placement)
    : model_(model), channel_(model, timing, placement), slots_(timing.slots) {
  if (channel_.chain()) chain_.emplace(channel_, timing);
}

std::optional<std::size_t> Seat::trace_packets() const {
  const auto* replay = std::get_if<TraceReplay>(&model_.process);
  return replay != nullptr ? std::optional(replay->spots.front()->packets()) : std::nullopt;
}

PathBlock Seat::draw(const Sample& sample, std::uint32_t block) {
  if (!chain_) return replay(channel_, slots_, sample, block);
  if (!sampler_) prepare_sampler();
  PathBlock paths{.heard = sampler_->draw(random_for(sample, block))};
  std::vector<std::uint32_t> every_slot(slots_);
  std::iota(every_slot.begin(), every_slot.end(), 0);
  std::ranges::transform(count_heard(paths.heard, every_slot), paths.weight.begin(),
                         [&](std::uint32_t heard) { return weight_of(heard); });
  return paths;
}

void Seat::prepare_sampler() {
  const double strongest = tilt_for(*chain_, kDivergence);
  std::vector<TiltedChain> chains;
  for (const double share : kTilts) {
    const TiltedChain& chain = chains.emplace_back(*chain_, share * strongest);
    tilts_.push_back({chain.tilt, chain.log_norm});
  }
  sampler_.emplace(std::span<const TiltedChain, kLaneWords>(chains));
  weights_.assign(slots_ + 1, -1);
}

// A path's true chance over its chance in the mixture of all tilts.
double Seat::weight_of(std::uint32_t heard) {
  double& weight = weights_[heard];
  if (weight < 0) {
    double favoured = 0;
    for (const Tilt& each : tilts_) {
      favoured += each.tilt == 0 ? 1 : portable_exp(each.tilt * (slots_ - heard) - each.log_norm);
    }
    weight = kLaneWords / favoured;
  }
  return weight;
}

PathBlock draw_crowd(const LossModel& model, const FrameTiming& timing, const Sample& sample,
                     std::uint32_t block) {
  std::vector<TiltedChain> chains;
  for (std::size_t word = 0; word < kLaneWords; ++word) {
    const double placement = (block * kLaneWords + word + 0.5) / (sample.blocks * kLaneWords);
    const Channel channel(model, timing, placement);
    if (!channel.chain()) return replay(channel, timing.slots, sample, block);
    chains.emplace_back(SlotChain(channel, timing), 0);
  }
  const ChainSampler sampler{std::span<const TiltedChain, kLaneWords>(chains)};
  return of_equal_weight(sampler.draw(random_for(sample, block)));
}

}  // namespace layercast::inline planner
