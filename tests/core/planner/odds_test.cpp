#include <gtest/gtest.h>

#include <cmath>
#include <numeric>

#include "core/planner/examiner.h"
#include "core/planner/joint_odds.h"
#include "core/planner/rank.h"
#include "core/planner/scenarios.h"

namespace layercast {
namespace {

using Slots = std::vector<std::uint32_t>;

ExactOdds odds_of(const LossModel& loss, std::uint32_t budget, const LayerAllocation& layer,
                  const Slots& slots) {
  return exact_odds(SlotChain(Channel(loss, {budget, 1000}, 1), {budget, 1000}), layer, slots);
}

Slots spread_evenly(std::uint32_t packets, std::uint32_t budget) {
  const LayerAllocation layer;
  return place(allocate({&layer, 1}, Packets{packets}, {}, budget)).front().slots;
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
        if (hears) layer.source_sent_as(number) ? --missing : ++repair;
        ++number;
      }
      const double turn = good * chain.p - bad * chain.r;
      good -= turn;
      bad += turn;
    }
    failure += (good + bad) * RankOdds::of(layer.code).failure(missing, repair);
  }
  return failure;
}

TEST(ExactOdds, EqualASumOverEveryPatternOfLoss) {
  const Slots slots{0, 1, 2, 7, 8, 15, 16, 17, 30, 31, 39};
  for (const GilbertElliott chain : {GilbertElliott{0.05, 0.2, 0.03, 0.8}, {0.7, 0.9, 0, 1}}) {
    for (const Field field : {Field::kBinary, Field::kBytes}) {
      for (const std::uint8_t copies : {0, 1}) {
        const LayerAllocation layer{5, 11, {field, copies}};
        const double failure = failure_by_enumeration(chain, layer, slots);
        EXPECT_NEAR(odds_of({chain}, 40, layer, slots).failure, failure, 1e-6 * failure);
      }
    }
  }
}

TEST(ExactOdds, BurstsBreakAPlanMadeForIndependentLoss) {
  const LayerAllocation layer{250, 334};
  const Slots slots = spread_evenly(334, 2500);
  const auto in_bursts_of = [&](double length) {
    return odds_of({SlotBursts{{0.2, 0.2}, length}}, 2500, layer, slots).failure;
  };
  EXPECT_NEAR(odds_of(independent(0.2), 2500, layer, slots).failure, 0.009085, 1e-6);
  EXPECT_NEAR(in_bursts_of(5), 0.018130, 2e-5);
  EXPECT_NEAR(in_bursts_of(20), 0.121815, 1e-4);
  EXPECT_NEAR(in_bursts_of(100), 0.277533, 1e-4);
}

TEST(ExactOdds, SourcePacketsAloneAreSureWithoutLoss) {
  EXPECT_EQ(odds_of(independent(0), 10, {10, 10, {Field::kBinary}}, spread_evenly(10, 10)).failure,
            0);
  EXPECT_EQ(odds_of(independent(0), 10, {10, 9}, spread_evenly(9, 10)).failure, 1);
}

TEST(Lanes, CountAsAPlainLoopDoes) {
  Random random(Stream::kPlanSearch, {1});
  std::vector<Lanes> heard(303);
  for (Lanes& slot : heard) {
    for (std::size_t word = 0; word < kLaneWords; ++word) {
      slot.words[word] = random.next() & random.next();
    }
  }
  Slots slots(heard.size());
  std::iota(slots.rbegin(), slots.rend(), 0);
  const PerLane<std::uint32_t> in_any_copy = count_heard(heard, slots, 3);
  const PerLane<std::uint32_t> taken = slots_to_hear(heard, slots, 76);

  for (std::size_t path = 0; path < kLanes; ++path) {
    const auto hears = [&](std::size_t index) -> std::uint32_t {
      return heard[slots[index]].words[path / kWordLanes] >> path % kWordLanes & 1;
    };
    std::uint32_t items = 0;
    for (std::size_t item = 0; item < 101; ++item) {
      items += hears(item) | hears(item + 101) | hears(item + 202);
    }
    EXPECT_EQ(in_any_copy[path], items);
    std::uint32_t used = 0;
    std::uint32_t got = 0;
    while (got < 76 && used < slots.size()) got += hears(used++);
    EXPECT_EQ(taken[path], got == 76 ? used : used + 1);
  }
}

TEST(Seat, WeightedPathsFindARareFailureThatIsKnownExactly) {
  for (const LossModel& loss :
       {fades(0.2, 60), independent(0.42), {GilbertElliott{0.01, 0.03, 0.05, 0.7}}}) {
    Seat seat(loss, {400, 1000}, 1);
    const PlacedLayer layer({100, 220}, spread_evenly(220, 400));
    const Sample sample{.blocks = 64};
    double failure = 0;
    for (std::uint32_t block = 0; block < sample.blocks; ++block) {
      const PathBlock paths = seat.draw(sample, block);
      const PerLane<double> failures = Leftover(layer, paths).failures({});
      failure += std::inner_product(failures.begin(), failures.end(), paths.weight.begin(), 0.0);
    }
    const double exact = exact_odds(*seat.chain(), layer.allocation, layer.slots).failure;
    EXPECT_LT(exact, 0.02);
    EXPECT_NEAR(failure / (sample.blocks * kLanes) / exact, 1, 0.08);
  }
}

// The share of segments in which a phone's own channel leaves some layer short of packets.
double measured_failure(const Scenario& scenario, const Allocation& allocation,
                        std::uint32_t tries) {
  const Channel channel(scenario.groups.front().loss, scenario.timing(), 1);
  const std::vector<PlacedLayer> layers = place(allocation);
  Reception reception;
  std::uint32_t failures = 0;
  for (std::uint32_t segment = 0; segment < tries; ++segment) {
    channel.draw(scenario.seed, 0, segment, reception);
    failures += std::ranges::any_of(layers, [&](const PlacedLayer& layer) {
      return std::ranges::count_if(layer.slots, [&](std::uint32_t slot) {
               return reception.hears(slot);
             }) < layer.allocation.source_packets;
    });
  }
  return 1.0 * failures / tries;
}

TEST(JointOdds, LayersThatFailTogetherCountOnce) {
  const Scenario scenario = one_group({10, 20, 30}, fades(0.2, 100), 160);
  const Demand demand(scenario, scenario.video.sizes[0], 0.98);
  const Allocation allocation = allocate(demand.layers, Packets{27, 53, 80}, {}, scenario.budget);
  const std::vector<PlacedLayer> layers = place(allocation);
  Seat seat(scenario.groups[0].loss, scenario.timing(), 1);
  JointOdds odds(seat, layers, 3);
  const double sum_of_layers = odds.joint(3).failure;
  for (std::uint32_t block = 0; block < 16; ++block) odds.add(seat.draw({.blocks = 16}, block));

  const double measured = measured_failure(scenario, allocation, 200'000);
  EXPECT_NEAR(odds.joint(3).failure / measured, 1, 0.07);
  EXPECT_GT(sum_of_layers, 2 * measured);
}

TEST(Certificate, IsNeverGrantedToAnAllocationThatJustFails) {
  const Scenario scenario = one_group({10, 20, 30}, fades(0.2, 100), 160);
  const Packets packets{27, 53, 80};
  const Demand any(scenario, scenario.video.sizes[0], 0.5);
  const Allocation allocation = allocate(any.layers, packets, {}, scenario.budget);
  const std::vector<PlacedLayer> layers = place(allocation);
  Seat seat(scenario.groups[0].loss, scenario.timing(), 1);
  JointOdds odds(seat, layers, 3);
  for (std::uint32_t block = 0; block < 500; ++block) odds.add(seat.draw({.blocks = 500}, block));
  const Estimate truth = odds.joint(3);

  const Demand too_much(scenario, scenario.video.sizes[0], 1 - (truth.failure - 3 * truth.error));
  Examiner strict(too_much, scenario.budget);
  for (int attempt = 0; attempt < 10; ++attempt) EXPECT_FALSE(strict.certify(allocation).kept);
  const Demand fair(scenario, scenario.video.sizes[0],
                    1 - 1.03 * (truth.failure + 3 * truth.error));
  EXPECT_TRUE(Examiner(fair, scenario.budget).certify(allocation).kept);
}

}  // namespace
}  // namespace layercast
