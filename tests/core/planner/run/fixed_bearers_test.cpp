#include <gtest/gtest.h>

#include "core/planner/report/assessment.h"
#include "core/planner/run/planner_memory.h"
#include "core/planner/scenarios.h"

namespace layercast {
namespace {

constexpr std::uint8_t kSturdy = 0;
constexpr std::uint8_t kFast = 1;

// The small segment is one packet in either mode. The large one fits only in the fast mode.
Scenario small_and_large(Bearers bearers) {
  LossModel loss = independent(0.05);
  loss.modes.resize(2);
  loss.modes[kFast].extra = {0.3, 0.3};
  Scenario scenario = one_group({1}, loss, 36);
  scenario.modes = {{"sturdy", 16}, {"fast", 64}};
  scenario.packet_bytes = 64;
  scenario.video.sizes = {LayerSizes{16}, LayerSizes{640}};
  scenario.coding = {.scheme = Scheme::kSystematic, .bearers = bearers};
  return scenario;
}

TEST(FixedBearers, EverySegmentTakesTheModeThatTheNeediestNeeds) {
  const Planner planner(small_and_large(Bearers::kFixed));
  EXPECT_TRUE(planner.memory().keeps_promises());
  EXPECT_EQ(planner.scenario().coding.modes, std::vector{kFast});
  for (const std::uint32_t bytes : {1U, 16U, 100U, 640U})
    EXPECT_EQ(planner.memory().allocation({bytes}).layers[0].mode, kFast) << bytes;
}

TEST(FixedBearers, NeedWhatTheSameModesNeedWhenTheUserGivesThem) {
  Scenario given = small_and_large(Bearers::kFree);
  given.coding.modes = {kFast};
  const std::optional<std::uint32_t> needed = Planner(given).memory().min_slots();
  ASSERT_TRUE(needed);
  EXPECT_EQ(Planner(small_and_large(Bearers::kFixed)).memory().min_slots(), needed);
}

TEST(FixedBearers, ATowerKeepsThemEvenForASegmentThatOnlyAnotherModeWouldFit) {
  for (const Bearers bearers : {Bearers::kFree, Bearers::kFixed}) {
    Scenario scenario = small_and_large(bearers);
    scenario.video.sizes.pop_back();
    const Planner first(scenario);
    const Planner joined(first.scenario(), first.hint());
    EXPECT_EQ(joined.memory().allocation({640}).layers[0].mode,
              bearers == Bearers::kFixed ? kSturdy : kFast);
  }
}

// The promised fifth hears the fast mode. The worst phones, who are promised nothing, do not.
Scenario with_far_phones(std::uint32_t budget) {
  Scenario scenario = small_and_large(Bearers::kFixed);
  scenario.video.sizes = {LayerSizes{640}};
  scenario.budget = budget;
  scenario.groups[0].loss.modes[kFast].extra = {0, 1};
  scenario.groups[0].coverage = 0.2;
  return scenario;
}

TEST(FixedBearers, SuitTheBudgetAndLeaveTheSmallestAsItIs) {
  const Planner tight(with_far_phones(30));
  const Planner roomy(with_far_phones(60));
  EXPECT_EQ(tight.scenario().coding.modes, std::vector{kFast});
  EXPECT_EQ(roomy.scenario().coding.modes, std::vector{kSturdy});
  const Assessment assessment = assess(roomy);
  EXPECT_TRUE(assessment.feasible);
  EXPECT_EQ(assessment.min_budget, assess(tight).min_budget);
  EXPECT_EQ(assessment.min_budget_modes, std::vector{kFast});
  EXPECT_EQ(roomy.memory().decision().min_budget, assessment.min_budget);

  const LayerSizes sizes{640};
  for (const Scenario& scenario : {roomy.scenario(), with_far_phones(60)}) {
    const Planner joined(scenario, roomy.hint());
    EXPECT_EQ(joined.memory().allocation(sizes), roomy.memory().allocation(sizes));
  }
}

TEST(FixedBearers, AreChosenEvenIfNoBudgetIsEnough) {
  Scenario scenario = small_and_large(Bearers::kFixed);
  scenario.groups[0].loss.process = independent(1).process;
  const Planner planner(scenario);
  EXPECT_FALSE(planner.memory().min_slots());
  EXPECT_EQ(planner.scenario().coding.modes.size(), 1);
}

}  // namespace
}  // namespace layercast
