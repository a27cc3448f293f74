#include "core/planner/report/unicast.h"

#include <gtest/gtest.h>

#include <cmath>

#include "core/planner/scenarios.h"

namespace layercast {
namespace {

double slots_per_phone(const Scenario& scenario) {
  return unicast_slots(scenario) / scenario.phones();
}

TEST(Unicast, SendsEachPacketUntilItArrivesToTheJudgedPhonesAlone) {
  Scenario scenario = one_group({20, 30}, {IndependentLoss{{0.2, 0.6}}}, 100);
  scenario.groups[0].coverage = 0.5;
  EXPECT_NEAR(slots_per_phone(scenario), 50 * std::log(0.8 / 0.6) / 0.4, 1e-3);
}

TEST(Unicast, PaysForThePeaksThatMayNotBeShed) {
  Scenario scenario = one_group({10}, independent(0.5), 100);
  scenario.segments = 200;
  scenario.video.sizes.resize(scenario.segments, LayerSizes{160});
  scenario.video.sizes[7] = {1600};
  scenario.video.sizes[9] = {800};
  EXPECT_NEAR(slots_per_phone(scenario), 200, 1e-6);
  scenario.shed_peaks = true;
  EXPECT_NEAR(slots_per_phone(scenario), 100, 1e-6);
}

TEST(Unicast, IsSparedTheLayeringOverhead) {
  Scenario scenario = one_group({20, 30}, independent(0), 100);
  scenario.video.layering_overhead = 0.25;
  EXPECT_NEAR(slots_per_phone(scenario), 40, 1e-6);
}

TEST(Unicast, SendsOnlyTheRenditionThatIsWanted) {
  Scenario scenario = one_group({20, 30}, independent(0), 100);
  scenario.video.layering_overhead = 0.25;
  scenario.video.streams[0].renditions = true;
  EXPECT_NEAR(slots_per_phone(scenario), 30, 1e-6);
}

TEST(Unicast, SendsWhatTheCapLeavesOfAPeak) {
  Scenario scenario = one_group({10}, independent(0), 100);
  scenario.video.sizes.push_back({1600});
  scenario.video.cap = Cap{.slots = 80, .slots_per_packet = {2}, .packet_bytes = {16}};
  EXPECT_NEAR(slots_per_phone(scenario), 40, 1e-6);
}

TEST(Unicast, GivesEachPhoneItsBestMode) {
  LossModel loss = independent(0);
  loss.modes.resize(2);
  loss.modes[1].extra = {0, 1};
  Scenario scenario = one_group({20}, loss, 100);
  scenario.modes = {{"sturdy", 16}, {"fast", 32}};
  EXPECT_NEAR(slots_per_phone(scenario), 10 * std::log(2) + 0.5 * 20, 1e-3);
}

TEST(Unicast, NeverReachesAPhoneThatHearsNothing) {
  EXPECT_TRUE(std::isinf(unicast_slots(one_group({10}, independent(1), 100))));
}

}  // namespace
}  // namespace layercast
