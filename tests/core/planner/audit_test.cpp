#include "core/planner/audit.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "core/planner/measures.h"
#include "core/planner/scenarios.h"
#include "core/planner/untuned_scenario.h"

namespace layercast {
namespace {

class Motley : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(Motley, ScenarioKeepsAllThatThePlannerClaims) {
  EXPECT_THAT(audit(motley_scenario(GetParam())), ::testing::IsEmpty());
}

// `planner_survey --audit` takes many more.
INSTANTIATE_TEST_SUITE_P(Audit, Motley, ::testing::Values(0, 1, 2, 3, 5, 6, 7, 8, 9, 10, 11));

Scenario without_shedding(Scenario scenario) {
  scenario.shed_peaks = false;
  return scenario;
}

// The sizes of seeds 2 and 4 vary.
class MotleyWithoutShedding : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(MotleyWithoutShedding, ScenarioKeepsAllThatThePlannerClaims) {
  EXPECT_THAT(audit(without_shedding(motley_scenario(GetParam()))), ::testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Audit, MotleyWithoutShedding, ::testing::Values(2));

// Seed 4 takes minutes, so each half of its audit is a case. The parameter is `shed_peaks`.
class SlowMotley : public ::testing::TestWithParam<bool> {
 protected:
  static Scenario scenario() {
    return GetParam() ? motley_scenario(4) : without_shedding(motley_scenario(4));
  }
};

TEST_P(SlowMotley, ScenarioKeepsAllThatThePlannerClaims) {
  EXPECT_THAT(audit(scenario(), AuditedBudgets::kAccepted), ::testing::IsEmpty());
}

TEST_P(SlowMotley, EveryRemedyForARefusalFits) {
  EXPECT_THAT(audit(scenario(), AuditedBudgets::kRefused), ::testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Audit, SlowMotley, ::testing::Bool());

class Peaky : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(Peaky, MatchKeepsAllThatThePlannerClaims) {
  EXPECT_THAT(audit(peaky_scenario(GetParam())), ::testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Audit, Peaky, ::testing::Range<std::uint64_t>(0, 6));

class EachSegment : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(EachSegment, KeepsAllThatThePlannerClaimsWithoutShedding) {
  EXPECT_THAT(audit(without_shedding(peaky_scenario(GetParam()))), ::testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Audit, EachSegment, ::testing::Range<std::uint64_t>(2, 6));

class Capped : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(Capped, MatchKeepsItsBoundsInTheSmallestBudget) {
  Scenario scenario = without_shedding(peaky_scenario(GetParam()));
  scenario.video.capped = true;
  EXPECT_THAT(audit_bounds(scenario), ::testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Audit, Capped, ::testing::Values(3));

class MotleyRenditions : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(MotleyRenditions, KeepAllThatThePlannerClaims) {
  EXPECT_THAT(audit(as_renditions(motley_scenario(GetParam()))), ::testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Audit, MotleyRenditions, ::testing::Values(2, 3, 7, 9, 14, 15, 25));

class PeakyRenditions : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(PeakyRenditions, KeepAllThatThePlannerClaims) {
  Scenario scenario = as_renditions(peaky_scenario(GetParam()));
  scenario.shed_peaks = GetParam() % 2 == 0;
  EXPECT_THAT(audit(scenario), ::testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Audit, PeakyRenditions, ::testing::Values(2, 3));

class MotleyCameras : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(MotleyCameras, KeepAllThatThePlannerClaims) {
  EXPECT_THAT(audit(with_second_camera(motley_scenario(GetParam()), GetParam() % 3 == 0)),
              ::testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Audit, MotleyCameras, ::testing::Values(2, 3, 7, 9, 14, 15, 25));

class PeakyCameras : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(PeakyCameras, KeepAllThatThePlannerClaims) {
  Scenario scenario = with_second_camera(peaky_scenario(GetParam()), false);
  scenario.shed_peaks = GetParam() % 2 == 0;
  EXPECT_THAT(audit(scenario), ::testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Audit, PeakyCameras, ::testing::Values(2, 3));

class InStep : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(InStep, TheBoundHoldsAtEveryPhaseAndOffset) {
  EXPECT_THAT(audit_bounds(in_step_scenario(GetParam())), ::testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Audit, InStep, ::testing::Range<std::uint64_t>(0, 24));

class NearStep : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(NearStep, TheBoundHoldsWherePeaksMeetOutages) {
  EXPECT_THAT(audit_bounds(near_step_scenario(GetParam())), ::testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Audit, NearStep, ::testing::Range<std::uint64_t>(0, 6));

class FewBadPhases : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(FewBadPhases, ThePromiseAndTheBoundHold) {
  EXPECT_THAT(audit_bounds(few_bad_phases_scenario(GetParam())), ::testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Audit, FewBadPhases, ::testing::Range<std::uint64_t>(0, 4));

class WithXorRows : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(WithXorRows, EveryFigureHoldsOnManyOutcomes) {
  EXPECT_THAT(audit_closely(xor_scenario(GetParam()), GetParam() % 2 == 0 ? 1.05 : 2.5),
              ::testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Audit, WithXorRows, ::testing::Range<std::uint64_t>(0, 6));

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

// The phones lose nearly the same packets, so a bad draw of XOR rows fails them together.
class SharedDraw : public ::testing::TestWithParam<std::uint32_t> {};

TEST_P(SharedDraw, AboutAsManyRunsBreakAsTheRiskSays) {
  const std::uint32_t seed = GetParam();
  LossModel loss = independent(seed % 3 * 0.005);
  loss.group_fades = {0.1 + seed % 4 * 0.04, 3.0 + seed % 5};
  Scenario scenario = one_group({50 + seed % 7 * 15}, loss, 1);
  scenario.seed = seed;
  scenario.segments = 10;
  scenario.spread_ms = 0;
  scenario.groups[0].phones = 4 + seed % 2 * 8;
  scenario.budget = min_budget(scenario).value() + 1;
  ASSERT_TRUE(plan_of(Planner(scenario)).allocation.layers[0].has_count_law());
  EXPECT_THAT(audit_risk(scenario), ::testing::IsEmpty());
}

// Seed 0 has dense rows.
INSTANTIATE_TEST_SUITE_P(Audit, SharedDraw, ::testing::Range(1U, 7U));

}  // namespace
}  // namespace layercast
