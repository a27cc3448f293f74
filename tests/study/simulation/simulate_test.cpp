#include "study/simulation/simulate.h"

#include <gmock/gmock.h>

#include "core/scenario/source.h"
#include "results/outcomes/outcome_reader.h"
#include "study/simulation/replay.h"
#include "study/simulation/segment_pool.h"
#include "support/made_up_segment.h"
#include "support/stored_run.h"

namespace layercast {
namespace {

RunSettings one_host(std::uint32_t phones, std::uint32_t segments) {
  RunSettings settings = two_hosts(phones, segments);
  settings.scenario.coding.packets = {2, 3};
  settings.hosts = 1;
  settings.simulated = true;
  return settings;
}

class SimulateTest : public testing::Test {
 protected:
  RunDirectory simulated(const RunSettings& settings, std::uint32_t threads) {
    RunDirectory run = RunDirectory::create(directory / std::to_string(threads), settings);
    simulate(run, Planner(settings.scenario), threads);
    return run;
  }

  TemporaryDirectory directory;
};

TEST_F(SimulateTest, FewerOrMoreThreadsThanSegmentsGiveTheSameOutcomes) {
  const RunDirectory alone = simulated(one_host(1000, 5), 1);
  ASSERT_THAT(OutcomeReader(alone).read(0).hosts[0].seats,
              testing::IsSupersetOf({kBothLayers, kBaseOnly, kNoLayer}));
  for (const std::uint32_t threads : {3, 12}) {
    const RunDirectory shared = simulated(one_host(1000, 5), threads);
    for (std::uint32_t segment = 0; segment < 5; ++segment) {
      const std::vector<Outcome> outcomes = OutcomeReader(shared).read(segment).hosts[0].seats;
      EXPECT_EQ(outcomes, OutcomeReader(alone).read(segment).hosts[0].seats);
    }
  }
}

TEST_F(SimulateTest, AReplayComesToTheRecordedOutcomeAndTheSourcesBytes) {
  const RunDirectory run = simulated(one_host(40, 3), 2);
  const std::vector<Bytes> source = read_layers(run.settings().scenario, 2);
  for (std::uint32_t phone = 0; phone < 40; ++phone) {
    const Replay replayed = replay(run, phone, 2);
    EXPECT_EQ(replayed.account.outcome, replayed.recorded);
    for (std::size_t layer = 0; layer < replayed.account.outcome.layer; ++layer) {
      EXPECT_EQ(replayed.account.layers[layer].bytes, source[layer]);
    }
  }
}

TEST_F(SimulateTest, AReplayGoesWithoutTheSlotsThatThePhoneLacked) {
  RunSettings settings = two_hosts(8, 1);
  for (Group& group : settings.scenario.groups) group.loss = {IndependentLoss{}};
  RunDirectory run = RunDirectory::create(directory / "run", settings);
  run.add_plans(std::vector{
      Planner(settings.scenario).plan(settings.id, 0, read_layers(settings.scenario, 0))});
  const Outcome starved{0, Cause::kFeed};
  ReportStore(run.outcomes_file(), ReportStore::Access::kReadWrite)
      .add(std::vector{seal(Batch{.run = settings.id,
                                  .host = 1,
                                  .outcomes = {starved, starved, kBothLayers, starved},
                                  .missing_slots = RangeSet({0, 10})}),
                       seal(SendRecord{.run = settings.id, .slots = RangeSet({0, 10})})});

  EXPECT_EQ(replay(run, 3, 0).account.outcome, starved);
  EXPECT_EQ(replay(run, 3, 0).recorded, starved);
  // The slots came so late that only this phone of the host was played again.
  EXPECT_EQ(replay(run, 5, 0).account.outcome, kBothLayers);
  EXPECT_EQ(replay(run, 5, 0).late_slots, RangeSet({0, 10}));
  // The other host has not reported.
  EXPECT_EQ(replay(run, 2, 0).account.outcome, kBothLayers);
  EXPECT_EQ(replay(run, 2, 0).recorded, std::nullopt);
}

TEST_F(SimulateTest, AVideoFileThatHasGoneStopsEveryThreadWithItsError) {
  RunSettings settings = one_host(1000, 2);
  settings.scenario.video.streams[0].files = directory / "{segment}-{layer}.bin";
  settings.scenario.video.sizes = {{1000, 2000}, {1000, 2000}};
  write_file(directory / "0-1.bin", std::string(1000, 'a'));
  write_file(directory / "0-2.bin", std::string(2000, 'b'));
  EXPECT_THROW(simulated(settings, 6), BadInput);
}

TEST(SegmentPool, ThreadsHelpWithAnothersSegmentOnlyWhenNoneIsLeftToBegin) {
  const MadeUpSegment made_up({{100, 2}}, 100);
  SegmentPool pool(2, [&](std::uint32_t /*segment*/) {
    return std::make_shared<OpenSegment>(made_up.plan, made_up.layers, 100);
  });
  const auto first = pool.next();
  const auto second = pool.next();
  EXPECT_NE(first, second);

  while (first->untaken() > 0) first->take();
  EXPECT_EQ(pool.next(), second);
  const Range some = second->take();
  EXPECT_FALSE(second->finish(second->take()));
  EXPECT_EQ(pool.next(), nullptr);
  EXPECT_TRUE(second->finish(some));
}

}  // namespace
}  // namespace layercast
