#include "core/planner/channels/chain/recursion.h"

#include <gtest/gtest.h>

#include "core/coding/codes/rank_odds.h"
#include "core/planner/scenarios.h"

namespace layercast {
namespace {

using Slots = std::vector<std::uint32_t>;

Timeline one_frame(std::uint32_t budget) { return {{budget, 1000}, {}, 1000}; }

double odds_of(const LossModel& loss, std::uint32_t budget, const LayerAllocation& layer,
               const Slots& slots) {
  return exact_failure({{&loss}, 0}, UsedSlots::evenly(one_frame(budget), budget), {layer, slots})
      .value();
}

Slots spread_evenly(std::uint32_t packets, std::uint32_t budget) {
  return UsedSlots::evenly(one_frame(budget), packets).block_slots;
}

// Sums over every way in which the slots can be lost.
double failure_by_enumeration(const GilbertElliott& chain, const LayerAllocation& layer,
                              const Slots& slots) {
  double failure = 0;
  for (std::uint32_t heard = 0; heard < 1U << slots.size(); ++heard) {
    double bad = chain.p / (chain.p + chain.r);
    double good = 1 - bad;
    std::uint32_t missing = layer.source_packets;
    std::uint32_t repair = 0;
    for (std::uint32_t slot = 0, number = 0; number < slots.size(); ++slot) {
      if (slot == slots[number]) {
        const bool hears = (heard >> number & 1) != 0;
        good *= hears ? 1 - chain.loss_good : chain.loss_good;
        bad *= hears ? 1 - chain.loss_bad : chain.loss_bad;
        if (hears) layer.role_of(number).kind == PacketKind::kSource ? --missing : ++repair;
        ++number;
      }
      const double turn = good * chain.p - bad * chain.r;
      good -= turn;
      bad += turn;
    }
    failure += (good + bad) * RankOdds::of(layer.as_random()).failure(missing, repair);
  }
  return failure;
}

TEST(ExactOdds, EqualASumOverEveryPatternOfLoss) {
  const Slots slots{0, 1, 2, 7, 8, 15, 16, 17, 30, 31, 39};
  for (const GilbertElliott chain : {GilbertElliott{0.05, 0.2, 0.03, 0.8}, {0.7, 0.9, 0, 1}}) {
    for (const Field field : {Field::kBinary, Field::kBytes}) {
      for (const std::uint8_t copies : {0, 1}) {
        const LayerAllocation layer{5, 11, RandomCode{field, copies}};
        const double failure = failure_by_enumeration(chain, layer, slots);
        EXPECT_NEAR(odds_of({chain}, 40, layer, slots), failure, 1e-6 * failure);
      }
    }
  }
}

TEST(ExactOdds, BurstsBreakAPlanMadeForIndependentLoss) {
  const LayerAllocation layer{250, 334};
  const Slots slots = spread_evenly(334, 2500);
  const auto in_bursts_of = [&](double length) {
    return odds_of({SlotBursts{{0.2, 0.2}, length}}, 2500, layer, slots);
  };
  EXPECT_NEAR(odds_of(independent(0.2), 2500, layer, slots), 0.009085, 1e-6);
  EXPECT_NEAR(in_bursts_of(5), 0.018130, 2e-5);
  EXPECT_NEAR(in_bursts_of(20), 0.121815, 1e-4);
  EXPECT_NEAR(in_bursts_of(100), 0.277533, 1e-4);
}

TEST(ExactOdds, SourcePacketsAloneAreSureWithoutLoss) {
  EXPECT_EQ(
      odds_of(independent(0), 10, {10, 10, RandomCode{Field::kBinary}}, spread_evenly(10, 10)), 0);
  EXPECT_EQ(odds_of(independent(0), 10, {10, 9}, spread_evenly(9, 10)), 1);
}

// The law is a mean over the shuffle, so hearing the first K slots proves nothing.
TEST(ExactOdds, OfTheShuffledCodeAreItsLawEvenWithoutLossAndPastItsFloor) {
  for (const std::uint32_t packets : {270, 280, 313, 314, 315, 900}) {
    const LayerAllocation layer{250, packets, shuffled_code(250, packets)};
    const double law = layer.failure_by_count(packets - 250);
    EXPECT_NEAR(odds_of(independent(0), packets, layer, spread_evenly(packets, packets)) / law, 1,
                1e-6)
        << packets;
  }
}

}  // namespace
}  // namespace layercast
