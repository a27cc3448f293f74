#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <numeric>

#include <cstdlib>
#include "core/planner/channels/loss_kind.h"
#include "core/planner/channels/seat/fading_reference.h"
#include "core/planner/report/assessment.h"
#include "core/planner/scenarios.h"
#include "support/radio_links.h"

namespace layercast {
namespace {

constexpr double kBlockMs = 1750;
constexpr int kSources = 38;

UsedSlots block_of(std::uint32_t packets) {
  return UsedSlots::evenly(Timeline(FrameTiming{packets, kBlockMs}, Spread{}, 2000), packets);
}

ReferenceLink generated_link(Random& random) {
  const auto one_of = [&](const auto& choices) { return choices[random.below(choices.size())]; };
  ReferenceLink link{.doppler_hz = 0.3 * std::pow(200 / 0.3, random.uniform()),
                     .rician_k = one_of(std::array{0.0, 0.0, 3.0, 10.0}),
                     .profile = std::string(one_of(kProfileNames)),
                     .antennas = one_of(std::array{1, 1, 2, 2, 3, 4}),
                     .correlation = one_of(std::array{0.0, 0.0, 0.3, 0.7}),
                     .code_rate = 0.3 + 0.55 * random.uniform()};
  // So that some budget is enough, and few packets to spare are not.
  const double diversity = (link.rician_k / 2 + 1) * link.antennas;
  link.margin_db = (link.doppler_hz < 1.5 ? 7 : 2) / std::sqrt(diversity) +
                   6 * random.uniform() / std::sqrt(diversity) + 1;
  return link;
}

Scenario scenario_on(const ReferenceLink& link) {
  const auto profile = static_cast<DelayProfile>(std::ranges::find(kProfileNames, link.profile) -
                                                 kProfileNames.begin());
  const RadioLink radio{std::make_shared<const SeatMap>(SeatMap{.sinr_db = {link.margin_db}}),
                        std::make_shared<const Propagation>(
                            Fading{link.doppler_hz, link.rician_k, profile}, SlowDrift(),
                            Antennas{link.antennas, link.correlation}, std::vector{link.code_rate}),
                        {0}};
  Scenario scenario = one_group({kSources}, {.radio = radio}, 1);
  scenario.modes = {{.name = "only", .packet_bytes = scenario.packet_bytes, .sinr_db = 0}};
  scenario.segment_ms = kBlockMs;
  scenario.spread_ms = 0;
  scenario.coding.scheme = Scheme::kSystematic;
  return scenario;
}

int generated_links() {
  const char* asked = std::getenv("LAYERCAST_SEEDS");
  return asked != nullptr ? std::stoi(asked) : 4;
}

class TrueFading : public ::testing::TestWithParam<int> {};

TEST_P(TrueFading, TheSmallestBudgetIsThatOfTheReference) {
  Random random(Stream::kLosses, {static_cast<std::uint64_t>(GetParam())});
  const ReferenceLink link = generated_link(random);
  const std::uint32_t budget = min_budget(scenario_on(link)).value();
  const auto fewer =
      static_cast<std::uint32_t>(std::ceil(budget / (link.doppler_hz < 1 ? 1.1 : 1.05))) - 1;
  // More paths only where a few leave it open.
  const auto failure_in = [&](std::uint32_t packets, double limit) {
    const double rough = reference_failure(link, block_of(packets).ms, kSources, 10'000);
    return std::abs(rough - limit) > 0.0025
               ? rough
               : reference_failure(link, block_of(packets).ms, kSources, 100'000);
  };
  const double failure = failure_in(budget, 0.006);
  const double with_fewer = failure_in(fewer, 0.005);
  std::printf(
      "%5.1f Hz, K %2.0f, %-8s %d antennas by %.1f, rate %.2f, %4.1f dB: %4u slots fail %.2f%%, "
      "%4u fail %.2f%%\n",
      link.doppler_hz, link.rician_k, link.profile.c_str(), link.antennas, link.correlation,
      link.code_rate, link.margin_db, budget, 100 * failure, fewer, 100 * with_fewer);
  EXPECT_LE(failure, 0.006);
  EXPECT_GT(with_fewer, 0.005);
}

INSTANTIATE_TEST_SUITE_P(Audit, TrueFading, ::testing::Range(0, generated_links()));

// S141
TEST(SeatPaths, FastFadingStrikesABlockWithNothingToSpareAsOftenAsItTrulyDoes) {
  // At 200 Hz, fades 35 dB deep last 0.04 ms. So each packet meets one by itself.
  constexpr std::uint32_t kPackets = 1500;
  constexpr std::uint64_t kBatches = 8;
  const LossModel model{.radio = link_with({35}, Fading{200})};
  PathSampler sampler(block_of(kPackets), PathMix::leaning({&model}, 1), 0);
  std::vector<std::uint32_t> all(kPackets);
  std::iota(all.begin(), all.end(), 0);
  double whole = 0;
  PathBatch batch;
  for (std::uint64_t key = 0; key < kBatches; ++key) {
    sampler.draw(key, batch);
    whole += static_cast<double>(std::ranges::count(count_set(batch.heard, all), kPackets));
  }
  EXPECT_NEAR(whole / (kBatches * kLanes), std::exp(-std::pow(10, -3.5) * kPackets), 0.03);
}

// The share that hears the block's first slot in the fast mode, and loses each later one in the
// sturdy mode.
TEST(SeatPaths, HaveThePhonesLawAcrossModesAndSpells) {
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
    RadioBlock block(radio, 0, slots.ms);
    for (std::uint64_t phone = 0; phone < kBatches * kLanes; ++phone) {
      block.turn_to(Random(Stream::kRadioLink, {1, phone}), 1);
      std::array<std::uint64_t, 2> lost{};
      for (const std::size_t mode : {0, 1}) block.draw(mode, {&lost[mode], 1});
      for (std::uint32_t slot = 0; slot < kPackets; ++slot)
        of_phones[slot] += kEach * static_cast<double>(~lost[1] & lost[0] >> slot & 1);
    }
    for (std::uint32_t slot = 0; slot < kPackets; ++slot)
      EXPECT_NEAR(of_paths[slot], of_phones[slot], 5 * std::sqrt(2 * of_phones[slot] * kEach));
  }
}

// For each of the second layer's slots, the chance to hear it and lose the first layer's beside it.
std::vector<double> heard_beside_a_loss(const UsedSlots& slots, const PathMix& mix,
                                        std::span<const PlacedLayer> layers) {
  constexpr std::uint64_t kBatches = 60;
  std::vector<double> chances(layers[1].slots.size());
  std::array<PathBatch, 2> batches;
  for (std::uint64_t key = 0; key < kBatches; ++key) {
    for (const std::uint8_t mode : {0, 1}) PathSampler(slots, mix, mode).draw(key, batches[mode]);
    EXPECT_EQ(batches[0].weight, batches[1].weight);
    for (std::size_t at = 0; at < chances.size(); ++at) {
      const auto lost = count_set(batches[0].heard, {&layers[0].slots[at], 1});
      const auto heard = count_set(batches[1].heard, {&layers[1].slots[at], 1});
      for (std::size_t lane = 0; lane < kLanes; ++lane) {
        if (heard[lane] > lost[lane])
          chances[at] += batches[0].weight[lane] / (1.0 * kBatches * kLanes);
      }
    }
  }
  return chances;
}

TEST(SeatPaths, HaveOneLawInAllSlotsInSomeAndOnAGrid) {
  const UsedSlots slots = block_of(256);
  const std::array layers{PlacedLayer({.mode = 0}, {3, 90, 250}),
                          PlacedLayer({.mode = 1}, {4, 150, 251})};
  for (const RadioLink& radio :
       {link_with({1, 0}, Fading{0.5}), link_with({3, 0}, Fading{1, 4}, {3, 0.3}),
        link_with({0, 0}, std::nullopt, {0.1, 1})}) {
    const LossModel model{.radio = radio, .span = {{1}}};
    PathMix mix = PathMix::leaning({&model}, 0.1);
    const std::vector<double> truth = heard_beside_a_loss(slots, mix, layers);
    mix.only_steers = true;
    for (const PathMix& other : {mix, PathMix::leaning({&model}, 0.1, layers)}) {
      const std::vector<double> found = heard_beside_a_loss(slots, other, layers);
      for (std::size_t at = 0; at < truth.size(); ++at)
        EXPECT_NEAR(found[at], truth[at], 0.005 + 0.06 * truth[at]);
    }
  }
}

// Q507. Each packet lies in three spells, and lasts beyond the start of the next.
TEST(SeatPaths, MeetTheDriftOfEachSubframe) {
  constexpr std::uint32_t kPackets = 16;
  constexpr std::uint64_t kBatches = 40;
  const LossModel model{.radio = link_with({0}, std::nullopt, {20, 0.1}), .span = {{100, 200}}};
  for (const bool only_steers : {false, true}) {
    PathMix mix = PathMix::leaning({&model}, 1);
    mix.only_steers = only_steers;
    PathSampler sampler(block_of(kPackets), mix, 0);
    std::vector<double> heard(kPackets);
    PathBatch batch;
    for (std::uint64_t key = 0; key < kBatches; ++key) {
      sampler.draw(key, batch);
      for (std::uint32_t slot = 0; slot < kPackets; ++slot) {
        for (const std::uint64_t word : batch.heard[slot].words)
          heard[slot] += std::popcount(word) / (1.0 * kBatches * kLanes);
      }
    }
    for (const double share : heard) EXPECT_NEAR(share, 0.125, 0.012);
  }
}

TEST(SeatPaths, ThatAreKeptAreThoseOfTheirOwnSeatSlotsAndKey) {
  const auto heard = [](const LossModel& model, std::uint32_t packets, std::uint8_t mode,
                        std::uint64_t key, bool is_kept) {
    PathMix mix = PathMix::leaning({&model}, 1);
    mix.is_one_phone = is_kept;
    PathBatch batch;
    PathSampler(block_of(packets), mix, mode).draw(key, batch);
    return count_set(batch.heard, std::array<std::uint32_t, 3>{0, 7, 15});
  };
  LossModel model{.radio = link_with({3, 0}, Fading{20})};
  Random random(Stream::kLosses, {1});
  for (int turn = 0; turn < 200; ++turn) {
    model.radio->thresholds_db[0] = random.below(2);
    model.span.later_ms.assign(random.below(2), 1);
    const std::uint32_t packets = 16 + random.below(2);
    const std::uint8_t mode = random.below(2);
    const std::uint64_t key = random.below(2);
    ASSERT_EQ(heard(model, packets, mode, key, true), heard(model, packets, mode, key, false));
  }
}

TEST(SeatPaths, AgreeWithTheReferenceAndNestTheModes) {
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
  EXPECT_NEAR(
      failure,
      reference_failure({.doppler_hz = 2, .margin_db = 5 - 0.26}, slots.ms, kSources, 20'000),
      0.02);
}

}  // namespace
}  // namespace layercast
