#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "core/planner/audit.h"
#include "core/planner/measures.h"
#include "core/planner/scenarios.h"
#include "support/radio_links.h"

namespace layercast {
namespace {

// The parameter is the drift, in dB.
class WithSinr : public ::testing::TestWithParam<double> {};

TEST_P(WithSinr, TheBoundHoldsAtEverySeat) {
  RadioLink radio = link_with({0, -5}, Fading{2}, {GetParam(), 5});
  radio.seats = std::make_shared<const SeatMap>(SeatMap{.sinr_db = {20, 15, 14, 13}});
  Scenario scenario = one_group({6, 24}, {.radio = radio}, 1);
  scenario.modes = {{.name = "sturdy", .packet_bytes = 16, .sinr_db = radio.thresholds_db[0]},
                    {.name = "fast", .packet_bytes = 48, .sinr_db = radio.thresholds_db[1]}};
  scenario.packet_bytes = 48;
  scenario.spread_ms = 0;
  ASSERT_TRUE(min_budget(scenario));
  EXPECT_THAT(audit_bounds(scenario), ::testing::IsEmpty());
}

TEST_P(WithSinr, AboutAsManyRunsBreakAsTheRiskSays) {
  const RadioLink radio = link_with({10}, Fading{5}, {GetParam(), 10});
  Scenario scenario = one_group({20}, {.radio = radio}, 1);
  scenario.modes = {{.name = "only", .packet_bytes = 16, .sinr_db = radio.thresholds_db[0]}};
  scenario.spread_ms = 0;
  scenario.segments = 40;
  scenario.groups[0].phones = 20;
  scenario.budget = min_budget(scenario).value();
  EXPECT_THAT(audit_risk(scenario), ::testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Audit, WithSinr, ::testing::Values(0, 2));

}  // namespace
}  // namespace layercast
