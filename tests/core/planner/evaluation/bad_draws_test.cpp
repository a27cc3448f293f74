#include "core/planner/evaluation/bad_draws.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numeric>

#include "core/planner/measures.h"
#include "core/planner/scenarios.h"

namespace layercast {
namespace {

Clump draws_of(const LayerAllocation& layer, const LossModel& loss) {
  const Scenario scenario = one_group({layer.source_packets}, loss, layer.packets);
  std::vector<std::uint32_t> slots(layer.packets);
  std::iota(slots.begin(), slots.end(), 0);
  const PlacedLayer placed(layer, slots);
  return bad_draws(UsedSlots::evenly(scenario.timeline(), layer.packets), {&placed, 1},
                   scenario.groups[0], {.batches = 2048});
}

LossModel every_nth_lost(std::size_t period, double interval_ms) {
  std::vector<std::uint8_t> lost(period * 100'000);
  for (std::size_t packet = 0; packet < lost.size(); packet += period) lost[packet] = 1;
  return {TraceReplay{{std::make_shared<const LossTrace>(std::move(lost))}, interval_ms}};
}

TEST(BadDraw, WithoutLossASingularMatrixFailsEveryone) {
  const Clump draws =
      draws_of({.source_packets = 20, .packets = 20, .code{.copies = 0}}, independent(0));
  EXPECT_NEAR(draws.fraction, 3.92151e-3, 1e-7);
  EXPECT_EQ(draws.share, 1);
}

TEST(BadDraw, AnUncoveredPacketFailsThoseWhoLostIt) {
  const Clump draws =
      draws_of({.source_packets = 20, .packets = 60, .code{.density = 0.2}}, independent(0.05));
  EXPECT_NEAR(draws.fraction / draws.share, 20 * std::pow(0.8, 40), 3e-4);
  EXPECT_NEAR(draws.share, 0.05, 0.003);
}

TEST(BadDraw, FailsHalfOfThePhonesWhereLossesAlternate) {
  const Clump draws = draws_of({.source_packets = 40, .packets = 80}, {SlotBursts{{0.5, 0.5}, 1}});
  EXPECT_NEAR(draws.fraction, 3.92151e-3, 2e-4);
  EXPECT_NEAR(draws.share, 0.5, 0.03);
}

TEST(BadDraw, CountsInTheRisk) {
  // Each half of the phones meets a singular draw in one segment of 255, and one breaks the run.
  Scenario scenario = one_group({40}, {SlotBursts{{0.5, 0.5}, 1}}, 80);
  scenario.groups[0].phones = 100;
  EXPECT_NEAR(assess(Planner(scenario)).risk, 1 - std::pow(1 - 3.92e-3, 60), 0.03);
}

TEST(BadDraw, KeepsXorRowsFromATraceWithFewPatterns) {
  Scenario scenario = one_group({200}, every_nth_lost(4, 2.5), 400);
  scenario.packet_bytes = 1000;
  scenario.video.sizes = {{200'000}};
  scenario.spread_ms = 0;
  EXPECT_EQ(plan_of(Planner(scenario)).allocation.layers[0].code.weight, 0);
}

}  // namespace
}  // namespace layercast
