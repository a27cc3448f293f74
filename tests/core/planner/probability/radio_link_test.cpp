#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <complex>
#include <numbers>
#include <numeric>

#include "core/planner/channels/chain/recursion.h"
#include "core/planner/channels/loss_kind.h"
#include "support/radio_links.h"

namespace layercast {
namespace {

constexpr double kBlockMs = 1750;
constexpr int kSources = 38;

UsedSlots block_of(std::uint32_t packets) {
  return UsedSlots::evenly(Timeline(FrameTiming{packets, kBlockMs}, Spread{}, 2000), packets);
}

// Of an ideal code.
double failure_with(const LossModel& model, std::uint8_t mode, std::uint32_t packets) {
  const std::vector<double> counts = exact_counts(PhoneChannel({&model}, mode), block_of(packets));
  return std::accumulate(counts.begin(), counts.begin() + kSources, 0.0);
}

std::uint32_t packets_needed(double margin_db, Fading fading) {
  const LossModel model{.radio = link_with({margin_db}, fading)};
  std::uint32_t packets = kSources;
  while (packets < 10 * kSources && failure_with(model, 0, packets) > 0.005) ++packets;
  return packets;
}

// A line of sight and a sum of scattered waves, which owes nothing to the chains.
double failure_of_true_fading(double margin_db, Fading fading, std::uint32_t packets) {
  constexpr int kBlocks = 10'000;
  constexpr int kWaves = 32;
  constexpr double kTurn = 2 * std::numbers::pi;
  const double k = fading.rician_k;
  const double threshold = std::pow(10, -margin_db / 10);
  Random random(Stream::kLosses, {packets});
  double failures = 0;
  for (int block = 0; block < kBlocks; ++block) {
    std::vector<std::complex<double>> gains(packets, std::sqrt(k / (k + 1)));
    for (int count = 0; count < kWaves; ++count) {
      const double hz = fading.doppler_hz * std::cos(kTurn * (count + random.uniform()) / kWaves);
      const std::complex<double> step = std::polar(1.0, kTurn * hz * kBlockMs / 1000 / packets);
      const double power = -std::log(1 - random.uniform()) / kWaves / (k + 1);
      std::complex<double> wave = std::polar(std::sqrt(power), kTurn * random.uniform());
      for (std::complex<double>& gain : gains) gain += wave *= step;
    }
    int heard = 0;
    for (const std::complex<double>& gain : gains) heard += std::norm(gain) > threshold;
    failures += heard < kSources;
  }
  return failures / kBlocks;
}

TEST(RadioOdds, TheRecursionNeedsThePacketsOfTheChain) {
  EXPECT_EQ(packets_needed(10, {0.5, 0}), 121U);
  EXPECT_EQ(packets_needed(10, {2, 0}), 59U);
  EXPECT_EQ(packets_needed(10, {10, 0}), 49U);
  EXPECT_EQ(packets_needed(6, {2, 4.02}), 68U);
  // Its own chain would ask for 48, and true fading needs 49.
  EXPECT_EQ(packets_needed(10, {50, 0}), 49U);
}

class TrueFading : public ::testing::TestWithParam<int> {};

TEST_P(TrueFading, NeedsNoMorePacketsThanTheChain) {
  const Fading fading = std::to_array<Fading>({{0.5, 0}, {2, 0}, {2, 4}, {50, 0}})[GetParam()];
  // Two standard errors above 0.5%.
  EXPECT_LT(failure_of_true_fading(10, fading, packets_needed(10, fading)), 0.0065);
  EXPECT_GT(failure_of_true_fading(10, fading, kSources), 0.05);
}

INSTANTIATE_TEST_SUITE_P(Audit, TrueFading, ::testing::Range(0, 4));

// S141
TEST(RadioOdds, FastFadingStrikesABlockWithNothingToSpareAsOftenAsItTrulyDoes) {
  // At 200 Hz, fades 35 dB deep last 0.04 ms. So each packet meets one by itself.
  constexpr std::uint32_t kPackets = 1500;
  const LossModel model{.radio = link_with({35}, Fading{200})};
  EXPECT_LT(exact_counts(PhoneChannel({&model}, 0), block_of(kPackets)).back(),
            std::exp(-std::pow(10, -3.5) * kPackets));
}

// The share that hears the block's first slot in the fast mode, and loses each later one in the
// sturdy mode.
TEST(RadioOdds, SampledPathsHaveThePhonesLawAcrossModesAndSpells) {
  constexpr std::uint32_t kPackets = 16;
  constexpr std::uint64_t kBatches = 40;
  constexpr double kEach = 1.0 / (kBatches * kLanes);
  const UsedSlots slots = block_of(kPackets);
  for (const RadioLink& radio :
       {link_with({3, 0}, Fading{0.5}), link_with({3, 0}, Fading{0.5}, {3, 0.1}),
        link_with({3, 0}, Fading{1, 4}, {6, 2}), link_with({1, 0}, std::nullopt, {3, 1})}) {
    const LossModel model{.radio = radio};
    std::vector<double> of_paths(kPackets);
    std::array<PathBatch, 2> batches;
    for (std::uint64_t key = 0; key < kBatches; ++key) {
      for (const std::uint8_t mode : {0, 1})
        PathSampler(slots, PathMix::leaning({&model}, 1), mode).draw(key, batches[mode]);
      for (std::uint32_t slot = 0; slot < kPackets; ++slot) {
        for (std::size_t word = 0; word < kLaneWords; ++word) {
          of_paths[slot] += kEach * std::popcount(batches[1].heard[0].words[word] &
                                                  ~batches[0].heard[slot].words[word]);
        }
      }
    }
    std::vector<double> of_phones(kPackets);
    for (std::uint64_t phone = 0; phone < kBatches * kLanes; ++phone) {
      const Random random(Stream::kRadioLink, {1, phone});
      bool hears_first = true;
      SeatLink(radio, 1, 1)
          .draw(random, 0, std::span(slots.ms).first(1),
                [&](std::uint32_t begin, std::uint32_t end) { hears_first &= begin == end; });
      if (!hears_first) continue;
      SeatLink(radio, 1, 0).draw(random, 0, slots.ms, [&](std::uint32_t begin, std::uint32_t end) {
        for (std::uint32_t slot = begin; slot < end; ++slot) of_phones[slot] += kEach;
      });
    }
    for (std::uint32_t slot = 0; slot < kPackets; ++slot)
      EXPECT_NEAR(of_paths[slot], of_phones[slot], 5 * std::sqrt(2 * of_phones[slot] * kEach));
  }
}

TEST(RadioOdds, SampledPathsAgreeWithTheRecursionAndNestTheModes) {
  constexpr std::uint32_t kPackets = 60;
  constexpr std::uint64_t kBatches = 16;
  const LossModel model{.radio = link_with({12, 5}, Fading{2})};
  const UsedSlots slots = block_of(kPackets);
  std::vector<std::uint32_t> all(kPackets);
  std::iota(all.begin(), all.end(), 0);
  PathSampler sturdy_paths(slots, PathMix::leaning({&model}, 0.01), 0);
  PathSampler fast_paths(slots, PathMix::leaning({&model}, 0.01), 1);
  double failure = 0;
  std::uint64_t heard_only_fast = 0;
  PathBatch sturdy;
  PathBatch fast;
  for (std::uint64_t key = 0; key < kBatches; ++key) {
    sturdy_paths.draw(key, sturdy);
    fast_paths.draw(key, fast);
    for (const std::uint32_t slot : all) {
      for (std::size_t word = 0; word < kLaneWords; ++word)
        heard_only_fast |= fast.heard[slot].words[word] & ~sturdy.heard[slot].words[word];
    }
    const PerLane<std::int32_t> heard = count_set(fast.heard, all);
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      if (heard[lane] < kSources) failure += fast.weight[lane] / (1.0 * kBatches * kLanes);
    }
  }
  EXPECT_EQ(heard_only_fast, 0U);
  EXPECT_NEAR(failure, failure_with(model, 1, kPackets), 0.02);
}

}  // namespace
}  // namespace layercast
