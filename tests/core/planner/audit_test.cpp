#include "core/planner/audit.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "core/planner/report/assessment.h"
#include "core/planner/scenarios.h"
#include "core/planner/untuned_scenario.h"

namespace layercast {
namespace {

class Motley : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(Motley, ScenarioKeepsAllThatThePlannerClaims) {
  EXPECT_THAT(audit(motley_scenario(GetParam())), ::testing::IsEmpty());
}

// `planner_survey --audit` takes many more.
INSTANTIATE_TEST_SUITE_P(Audit, Motley, ::testing::Range<std::uint64_t>(0, 12));

class Peaky : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(Peaky, MatchKeepsAllThatThePlannerClaims) {
  EXPECT_THAT(audit(peaky_scenario(GetParam())), ::testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Audit, Peaky, ::testing::Range<std::uint64_t>(0, 6));

class InStep : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(InStep, TheBoundHoldsAtEveryPhaseAndOffset) {
  EXPECT_THAT(audit_bounds(in_step_scenario(GetParam())), ::testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Audit, InStep, ::testing::Range<std::uint64_t>(0, 24));

class Risky : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(Risky, AboutAsManyRunsBreakAsTheRiskSays) {
  EXPECT_THAT(audit_risk(risky_scenario(GetParam())), ::testing::IsEmpty());
}

TEST_P(Risky, AndSoWithSizesThatVary) {
  Scenario scenario = risky_scenario(GetParam());
  add_peaks(scenario, GetParam());
  scenario.budget += scenario.budget / 2;
  EXPECT_THAT(audit_risk(scenario), ::testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Audit, Risky, ::testing::Range<std::uint64_t>(0, 16));

// A short run of 20 phones that lose the same packets, so that a bad draw fails them together.
Scenario alike(std::uint32_t source_packets, const LossModel& loss, std::uint32_t budget) {
  Scenario scenario = one_group({source_packets}, loss, budget);
  scenario.segments = 20;
  scenario.spread_ms = 0;
  scenario.groups[0].phones = 20;
  return scenario;
}

// One slot in every `period` is lost, in a trace that is long enough to leave no risk itself.
LossModel one_lost_in(std::size_t period, std::uint32_t budget) {
  std::vector<std::uint8_t> lost(std::size_t{budget} * 2000);
  for (std::size_t packet = 0; packet < lost.size(); packet += period) lost[packet] = 1;
  return {TraceReplay{{std::make_shared<const LossTrace>(std::move(lost))}, 1000.0 / budget}};
}

TEST(Alike, LossesThatAlternateBreakRunsAsTheRiskSays) {
  EXPECT_THAT(audit_risk(alike(10, {GilbertElliott{.p = 1, .r = 1}}, 20)), ::testing::IsEmpty());
  EXPECT_THAT(audit_risk(alike(10, one_lost_in(2, 20), 20)), ::testing::IsEmpty());
}

// A bad draw takes four phones on average, and it takes five to break the run.
TEST(Alike, SoDoAFewPatternsOfLoss) {
  EXPECT_THAT(audit_risk(alike(16, one_lost_in(5, 20), 20)), ::testing::IsEmpty());
}

TEST(Alike, SharedFadesAloneBreakRunsAsTheRiskSays) {
  Scenario scenario = alike(20, {.group_fades = SharedFades{0.05, 10}}, 30);
  scenario.coding.field = Field::kBinary;
  EXPECT_THAT(audit_risk(scenario), ::testing::IsEmpty());
}

TEST(Alike, PhonesThatLoseNothingBreakRunsAsTheRiskSays) {
  Scenario scenario = alike(20, independent(0), 20);
  scenario.coding.scheme = Scheme::kPlain;
  EXPECT_THAT(audit_risk(scenario), ::testing::IsEmpty());
}

TEST(Alike, APacketInNoSparseRowBreaksRunsAsTheRiskSays) {
  Scenario scenario = alike(20, independent(0.3), 70);
  scenario.coding = {.scheme = Scheme::kSystematic, .density{0.2}, .packets{70}};
  EXPECT_THAT(audit_risk(scenario), ::testing::IsEmpty());
}

TEST(Alike, XorRowsLeaveTheRiskLow) {
  for (const std::uint32_t budget : {92, 120}) {
    Scenario scenario = alike(60, one_lost_in(4, budget), budget);
    scenario.packet_bytes *= 16;
    scenario.video.sizes[0][0] *= 16;
    EXPECT_LE(assess(Planner(scenario)).risk, 1e-4);
    EXPECT_THAT(audit_risk(scenario), ::testing::IsEmpty());
  }
}

}  // namespace
}  // namespace layercast
