#include "study/simulation/replay.h"

#include <gtest/gtest.h>

#include "core/planner/planner.h"
#include "core/scenario/source.h"
#include "support/stored_run.h"

namespace layercast {
namespace {

// The second host's outcomes are as a gap leaves them: with no list of missing slots.
TEST(Replay, GivesNoSlotToAHostThatWasDownWhileNoTowerSent) {
  RunSettings settings = two_hosts(2, 1);
  settings.scenario.budget = 100;
  const Planner planner(settings.scenario);
  settings.scenario = planner.scenario();
  const TemporaryDirectory temporary;
  RunDirectory run = RunDirectory::create(temporary / "run", settings);
  run.add_plans(std::vector{planner.plan(settings.id, 0, read_layers(settings.scenario, 0))});
  const Outcome off_air{0, Cause::kOffAir};
  ReportStore(run.outcomes_file(), ReportStore::Access::kReadWrite)
      .add(std::vector{
          seal(Batch{.run = settings.id, .host = 0, .incarnation = 1, .outcomes = {kBothLayers}}),
          seal(Batch{.run = settings.id, .host = 1, .incarnation = 1, .outcomes = {off_air}})});

  EXPECT_EQ(replay(run, 0, 0).account.outcome, kBothLayers);
  const Replay silent = replay(run, 1, 0);
  EXPECT_EQ(silent.account.outcome, off_air);
  EXPECT_EQ(silent.missing_slots.count(), 100);
}

}  // namespace
}  // namespace layercast
