#include "core/planner/tables/odds_table.h"

#include <gtest/gtest.h>

#include <cmath>

#include "core/base/random.h"
#include "core/planner/channels/chain/recursion.h"
#include "core/planner/scenarios.h"

namespace layercast {
namespace {

TEST(Hazards, AgreeWithTheLibrarysFunctions) {
  for (int step = -300; step < 30; ++step) {
    const float x = static_cast<float>(step) / 10;
    const Quad quad = Quad{} + x;
    EXPECT_NEAR(quick_exp(quad)[0] / std::exp(x), 1, 1e-5) << x;
    EXPECT_NEAR(failure_at(quick_exp(quad))[0] / -std::expm1(-std::exp(x)), 1, 1e-4) << x;
    EXPECT_NEAR(joined(quad, Quad{} - 5, Quad{} + 2)[0],
                std::log(std::exp(2.0 * x) + std::exp(-10)) / 2, 1e-4);
  }
}

// Where failures matter, an error counts by the packets that it would take to make up for it.
TEST(OddsTable, IsWithinAPacketAndHalfAPercentOfTheExactRecursion) {
  Random random(Stream::kPlanSearch, {});
  for (const LossModel& loss : {independent(0.2),
                                fades(0.2, 60),
                                {SlotBursts{{0.15, 0.15}, 6}},
                                {GilbertElliott{0.03, 0.1, 0.05, 0.7}}}) {
    const Scenario scenario = one_group({100}, loss, 600);
    const Problem problem(scenario);
    const SlotOrder order{{400}, Profile::even(1), scenario.budget};
    const Block block = order.block(scenario, order.budget);
    const PhoneModel phone{&scenario.groups[0].loss};
    const OddsTable table(problem, order, {{phone, 0, 1, 0.005}});
    const auto exact = [&](std::uint32_t sources, std::uint32_t packets) {
      const PlacedLayer layer({sources, packets}, order.profile.slots_of(block, 0, packets));
      return exact_failure({phone, 0}, block.slots, layer).value();
    };
    for (int compared = 0; compared < 40;) {
      const std::uint32_t packets = 4 + random.below(400);
      const std::uint32_t sources = 1 + random.below(packets - 3);
      if (const double failure = exact(sources, packets); failure < 1e-5 || failure > 0.5) continue;
      ++compared;
      Quad log_hazard;
      table.look_up(0, 0, sources, packets, &log_hazard);
      const double failure = failure_at(quick_exp(log_hazard))[0];
      const std::uint32_t slack = 1 + packets / 200;
      EXPECT_LE(failure, exact(sources, packets - slack)) << sources << " in " << packets;
      EXPECT_GE(failure, exact(sources, packets + slack)) << sources << " in " << packets;
    }
  }
}

TEST(OddsTable, FailsOnlyTheLanesThatNeedALayerWithTooFewPackets) {
  const Scenario scenario = one_group({5, 5}, independent(0.1), 20);
  const Problem problem(scenario);
  const SlotOrder order{{}, Profile::even(2), scenario.budget};
  const PhoneModel phone{&scenario.groups[0].loss};
  const OddsTable table(problem, order, {{phone, 0, 1, 0.005}, {phone, 0, 2, 0.005}});
  Quad log_hazards;
  table.look_up(1, 0, 5, 4, &log_hazards);
  EXPECT_EQ(log_hazards[0], kNeverFails);
  EXPECT_EQ(log_hazards[1], kAlwaysFails);
  table.look_up(1, 0, 0, 0, &log_hazards);
  EXPECT_EQ(log_hazards[1], kNeverFails);
}

}  // namespace
}  // namespace layercast
