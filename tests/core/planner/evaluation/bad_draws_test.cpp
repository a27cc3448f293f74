#include "core/planner/evaluation/bad_draws.h"

#include <gtest/gtest.h>

#include <array>
#include <cmath>
#include <numeric>

#include "core/coding/encoder.h"
#include "core/phone/phone.h"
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
  const Clump draws = draws_of(
      {.source_packets = 20, .packets = 20, .code = RandomCode{.copies = 0}}, independent(0));
  EXPECT_NEAR(draws.fraction, 3.92151e-3, 1e-7);
  EXPECT_EQ(draws.share, 1);
}

TEST(BadDraw, AnUncoveredPacketFailsThoseWhoLostIt) {
  const Clump draws = draws_of(
      {.source_packets = 20, .packets = 60, .code = RandomCode{.density = 0.2}}, independent(0.05));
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

// A phone hears three quarters of the slots, in one of four patterns.
TEST(BadDraw, KeepsXorRowsFromATraceWithFewPatternsUnlessPacketsAbound) {
  for (const std::uint32_t sources : {297, 200}) {
    Scenario scenario = one_group({sources}, every_nth_lost(4, 2.5), 400);
    scenario.spread_ms = 0;
    const Planner planner(scenario);
    const Plan unforeseen =
        planner.promised_plan(1, 0, std::array{Bytes(16 * sources - 1)}).value();
    EXPECT_EQ(unforeseen.allocation.layers[0].has_count_law(), sources == 200);
    const Assessment assessment = assess(planner);
    EXPECT_EQ(assessment.limiting.allocation.layers[0].has_count_law(), sources == 200);
    EXPECT_LE(assessment.risk, kAcceptedRisk);
  }
}

// Each segment has a draw of its own. Phones that failed apart would do so in pairs as often as the
// square of the mean.
TEST(BadDraw, OfShuffledRowsFailsNoMorePairsOfRealPhonesThanItsClump) {
  constexpr std::uint32_t kSegments = 2000;
  constexpr std::uint32_t kPhones = 12;
  for (const auto& [loss, packets] : {std::pair{LossModel{SlotBursts{{0.5, 0.5}, 1}}, 120U},
                                      {every_nth_lost(4, 12.5), 80},
                                      {independent(0.01), 76},
                                      {independent(0.1), 76}}) {
    Scenario scenario = one_group({60}, loss, packets);
    scenario.spread_ms = 0;
    scenario.coding = {.scheme = Scheme::kSystematic, .packets = {packets}};
    const std::vector<Bytes> layers = read_layers(scenario, 0);
    const LayerAllocation layer{60, packets, shuffled_code(60, packets, 2)};
    ASSERT_TRUE(layer.has_count_law());
    Plan plan{.run = 1,
              .packet_bytes = scenario.packet_bytes,
              .allocation{.layers{layer}, .schedule = std::vector<std::uint8_t>(packets, 1)}};
    Phones phones(scenario);
    double mean = 0;
    double pairs = 0;
    double squares = 0;
    for (; plan.segment < kSegments; ++plan.segment) {
      plan.contents = contents_of(plan, layers);
      const EncodedSegment encoded(plan, layers);
      phones.tune(encoded.air());
      double failed = 0;
      for (std::uint32_t seat = 0; seat < kPhones; ++seat)
        failed += phones.play((plan.segment * kPhones + seat) % scenario.phones()).layer == 0;
      const double its_pairs = failed * (failed - 1) / (kPhones * (kPhones - 1)) / kSegments;
      mean += failed / kPhones / kSegments;
      pairs += its_pairs;
      squares += its_pairs * its_pairs;
    }
    const Clump draws = draws_of(layer, loss);
    EXPECT_LE(pairs - mean * mean, draws.fraction * draws.share + 3 * std::sqrt(squares))
        << packets << " packets, of which " << mean << " fail";
  }
}

}  // namespace
}  // namespace layercast
