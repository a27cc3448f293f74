#include "core/channel/channel.h"

#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <string>

namespace layercast {
namespace {

const FrameTiming kEven{2500, 1000};
const FrameTiming kWindows{2500, 1000, AirWindows{80, 20}};

LossModel trace_of(std::vector<std::uint8_t> lost, double interval_ms) {
  return {TraceReplay{{std::make_shared<LossTrace>(std::move(lost))}, interval_ms}};
}

Reception draw(const LossModel& model, const FrameTiming& timing, std::uint32_t phone,
               std::uint32_t segment = 0) {
  Reception reception;
  Channel(model, timing, 0.5).draw(7, phone, segment, reception);
  return reception;
}

struct Story {
  std::string name;
  LossModel model;
  FrameTiming timing;
  // Of the first ten phones' receptions. A change here changes every user's results.
  std::uint64_t fingerprint = 0;
};

void PrintTo(const Story& story, std::ostream* out) { *out << story.name; }

class EveryChain : public testing::TestWithParam<Story> {};

// Two slots are both lost with chance m^2 + s (1 - s) L (loss_bad - loss_good)^2, where m is the
// mean loss and s the bad share. Phones are independent, so each count is binomial.
TEST_P(EveryChain, LosesSlotsAndPairsOfSlotsAsOftenAsTheorySays) {
  constexpr int kPhones = 20000;
  const Story& story = GetParam();
  const std::uint32_t edge = std::min(story.timing.next_window(0), 128U);
  const std::vector<std::pair<std::uint32_t, std::uint32_t>> pairs{
      {0, 0},  {0, 1},           {1, 3},       {63, 64},    {10, 30},
      {5, 90}, {edge - 1, edge}, {2499, 2499}, {900, 1300}, {2498, 2499}};
  std::vector<int> both_lost(pairs.size());
  for (int phone = 0; phone < kPhones; ++phone) {
    const Reception reception = draw(story.model, story.timing, phone);
    for (std::size_t i = 0; i < pairs.size(); ++i) {
      both_lost[i] += !reception.hears(pairs[i].first) && !reception.hears(pairs[i].second);
    }
  }

  const Channel channel(story.model, story.timing, 0.5);
  const Chain chain = *channel.chain();
  const double mean = channel.mean_loss();
  const double variance =
      chain.bad_share * (1 - chain.bad_share) * std::pow(chain.loss_bad - chain.loss_good, 2);
  for (std::size_t i = 0; i < pairs.size(); ++i) {
    const auto [from, to] = pairs[i];
    const double chance = from == to ? mean : mean * mean + variance * channel.memory(from, to);
    const double sigma = std::sqrt(kPhones * std::abs(chance * (1 - chance)));
    EXPECT_NEAR(both_lost[i], kPhones * chance, 4.5 * sigma + 1e-6) << from << " and " << to;
  }
}

TEST_P(EveryChain, DrawsTheSameLossesWithAnyCompilerOrLibrary) {
  std::uint64_t fingerprint = 0;
  for (std::uint32_t phone = 0; phone < 10; ++phone) {
    for (const std::uint64_t word : draw(GetParam().model, GetParam().timing, phone, 3).heard) {
      fingerprint = Random(Stream::kLosses, {fingerprint, word}).next();
    }
  }
  EXPECT_EQ(fingerprint, GetParam().fingerprint);
}

INSTANTIATE_TEST_SUITE_P(
    Channel, EveryChain,
    testing::Values(
        Story{"Independent", {IndependentLoss{{0.1, 0.3}}}, kEven, 0xde93112a26efaf0b},
        Story{"LongFades", {TimedBursts{{0.2, 0.2}, 100}}, kEven, 0xf6947a258f5edaba},
        Story{"ShortFades", {TimedBursts{{0.3, 0.3}, 1}}, kEven, 0x27a4ca0a83b1e033},
        Story{"LongFadesInWindows", {TimedBursts{{0.2, 0.2}, 60}}, kWindows, 0x93c4ae29f0ff984d},
        Story{"ShortFadesInWindows", {TimedBursts{{0.3, 0.3}, 2}}, kWindows, 0xefcb16c07587773b},
        Story{"LongBursts", {SlotBursts{{0.2, 0.2}, 100}}, kEven, 0xd716a566f07fa6d8},
        Story{"ShortBursts", {SlotBursts{{0.2, 0.2}, 3}}, kWindows, 0xa310167968da4562},
        Story{"SingleLosses", {SlotBursts{{0.4, 0.4}, 1}}, kEven, 0x87032b5242ce3fdd},
        Story{"RareSingleLosses", {SlotBursts{{0.005, 0.005}, 1}}, kEven, 0xe1fc94eb5170c108},
        Story{"LeakyStates", {GilbertElliott{0.002, 0.004, 0.05, 0.5}}, kEven, 0xd03c5b2f46b42754}),
    testing::PrintToStringParamName());

TEST(Channel, TwentyPercentInBurstsOfTenHasTheTextbookRatesAndShowsThem) {
  const LossModel model{SlotBursts{{0.2, 0.2}, 10}};
  const Channel channel(model, kEven, 0);
  EXPECT_NEAR(0.2 * (1 - channel.memory(0, 1)), 0.025, 1e-12);
  EXPECT_NEAR(0.8 * (1 - channel.memory(0, 1)), 0.1, 1e-12);

  constexpr int kPhones = 2000;
  double losses = 0;
  double bursts = 0;
  for (int phone = 0; phone < kPhones; ++phone) {
    const Reception reception = draw(model, kEven, phone);
    for (std::uint32_t slot = 1; slot < kEven.slots; ++slot) {
      losses += !reception.hears(slot);
      bursts += !reception.hears(slot) && reception.hears(slot - 1);
    }
  }
  EXPECT_NEAR(losses / kPhones / (kEven.slots - 1), 0.2, 0.003);
  EXPECT_NEAR(losses / bursts, 10, 0.15);
}

TEST(Channel, TimedBurstsKeepTheirTimeWhenTheBudgetChanges) {
  const LossModel model{TimedBursts{{0.2, 0.2}, 100}};
  EXPECT_NEAR(Channel(model, kEven, 0).memory(0, 1), std::exp(-0.4 / 80), 1e-14);
  EXPECT_NEAR(Channel(model, {500, 1000}, 0).memory(0, 1), std::exp(-2.0 / 80), 1e-14);
}

TEST(Channel, NoLossHearsEverySlotAndTotalLossNone) {
  const FrameTiming timing{70, 1000};
  for (const double loss : {0.0, 1.0}) {
    for (const LossModel& model :
         {LossModel{IndependentLoss{{loss, loss}}}, LossModel{TimedBursts{{loss, loss}, 10}},
          LossModel{GilbertElliott{loss, 1 - loss}}, trace_of({loss == 1}, 10)}) {
      const Reception reception = draw(model, timing, 0);
      EXPECT_EQ(std::popcount(reception.heard[0]) + std::popcount(reception.heard[1]),
                70 * (1 - loss));
    }
  }
}

TEST(Channel, CorruptionStrikesOnlyHeardSlotsAndChangesNoLoss) {
  const LossModel clean{IndependentLoss{{0.5, 0.5}}};
  const LossModel noisy{clean.process, 0.01};
  double flips = 0;
  for (int phone = 0; phone < 1000; ++phone) {
    const Reception reception = draw(noisy, kEven, phone);
    ASSERT_EQ(reception.heard, draw(clean, kEven, phone).heard);
    for (const BitFlip& flip : reception.flips) ASSERT_TRUE(reception.hears(flip.slot));
    flips += static_cast<double>(reception.flips.size());
  }
  EXPECT_NEAR(flips, 12500, 500);
  EXPECT_EQ(draw({IndependentLoss{}, 1}, kEven, 0).flips.size(), kEven.slots);
  EXPECT_TRUE(draw({IndependentLoss{}, 1e-30}, kEven, 0).flips.empty());
}

TEST(Channel, ATraceIsReplayedInItsOwnTimeAndRunsOnAcrossSegments) {
  // One outage of 100 ms in a loop of three seconds.
  std::vector<std::uint8_t> lost(300);
  std::fill_n(lost.begin() + 40, 10, 1);
  const LossModel model = trace_of(lost, 10);
  for (int phone = 0; phone < 50; ++phone) {
    int heard = 0;
    for (std::uint32_t segment = 0; segment < 3; ++segment) {
      for (const std::uint64_t word : draw(model, kEven, phone, segment).heard) {
        heard += std::popcount(word);
      }
    }
    EXPECT_EQ(7500 - heard, 250);
    EXPECT_EQ(draw(model, kEven, phone, 1).heard, draw(model, kEven, phone, 4).heard);
  }
}

TEST(Channel, ATraceFasterThanTheSlotsIsSampled) {
  const LossModel model = trace_of({0, 0, 0, 1, 0, 1, 0}, 0.1);
  int heard = 0;
  for (const std::uint64_t word : draw(model, kEven, 0).heard) heard += std::popcount(word);
  EXPECT_NEAR(heard, 2500 * 5.0 / 7, 2);
}

}  // namespace
}  // namespace layercast
