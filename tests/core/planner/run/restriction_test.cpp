#include <gtest/gtest.h>

#include "core/planner/measures.h"
#include "core/planner/report/assessment.h"
#include "core/planner/run/planner_memory.h"
#include "core/planner/scenarios.h"

namespace layercast {
namespace {

// A small group on a trace, with sizes that vary. The luck of a search is worth most there.
Scenario rough(std::uint64_t seed) {
  std::vector<std::uint8_t> lost(2000);
  for (std::size_t packet = 0; packet < lost.size(); ++packet)
    lost[packet] = packet % 333 < 66 || packet % 317 == 200 ? 1 : 0;
  const TraceReplay walk{{std::make_shared<const LossTrace>(std::move(lost))}, 10};
  Scenario scenario = one_group({56, 56}, {walk}, 600);
  scenario.seed = seed;
  scenario.segments = 40;
  scenario.groups[0].phones = 60;
  scenario.video.streams[0].variation = 0.66;
  return scenario;
}

TEST(Restriction, ProtectingTheGroupNeverNeedsMoreAndATowerSendsWhatFits) {
  int restricted = 0;
  for (const std::uint64_t seed : {1, 3, 40}) {
    Scenario scenario = rough(seed);
    const std::uint32_t for_the_worst = min_budget(scenario).value();
    scenario.protect = Protect::kGroup;
    scenario.budget = min_budget(scenario).value();
    EXPECT_LE(scenario.budget, for_the_worst) << seed;

    const Planner planner(scenario);
    ASSERT_TRUE(planner.memory().keeps_promises()) << seed;
    restricted += planner.memory().decision().policy.problem().restriction().worst_phone;
    const Planner tower(planner.scenario(), planner.hint());
    EXPECT_EQ(tower.hint(), planner.hint());
    EXPECT_EQ(plan_of(tower), plan_of(planner));
  }
  EXPECT_GT(restricted, 0);
}

TEST(Restriction, EachPlausibleModeIsTriedAloneWithEitherProtection) {
  Scenario scenario = one_group({40}, independent(0.1), 100);
  scenario.modes = {{"slow", 4}, {"near", 15}, {"fast", 16}};
  scenario.groups[0].loss.modes.resize(3);
  const SlotOrder order{{}, Profile::even(1)};
  EXPECT_EQ(restrictions_of(Problem(scenario), order),
            (std::vector<Restriction>{{false, 1}, {false, 2}}));
  scenario.protect = Protect::kGroup;
  EXPECT_EQ(restrictions_of(Problem(scenario), order).size(), 5);
  scenario.coding.modes = {0};
  EXPECT_EQ(restrictions_of(Problem(scenario), order),
            (std::vector<Restriction>{{.worst_phone = true}}));
}

}  // namespace
}  // namespace layercast
