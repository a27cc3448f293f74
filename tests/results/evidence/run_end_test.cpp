#include "results/evidence/run_end.h"

#include "results/outcomes/outcome_reader.h"
#include "support/verdict_test.h"

namespace layercast {
namespace {

Incarnation end_mark(RunId run, std::uint32_t writer, std::uint32_t before) {
  return {.run = run, .host = writer, .id = 99, .mark = Incarnation::Mark{.ended_before = before}};
}

// It was stopped in the frame of segment 9, of 30.
class StoppedRun : public VerdictTest {
 protected:
  void SetUp() override {
    begin(settings);
    run->store(std::vector{seal(stop)});
  }

  RunEnd end_if_a_tower_sent(std::uint32_t segments, std::uint32_t sealed = 8) const {
    return {
        settings.scenario,
        {{{kFirstTowerWriter + 1, 1}, RangeSet({0, segments})}, {{1, 1}, RangeSet({0, sealed})}},
        std::vector{stop, end_mark(settings.id, 0, 8)}};
  }

  const RunSettings settings = two_hosts(8, 30);
  const Incarnation stop = end_mark(settings.id, kFirstTowerWriter, 10);
};

TEST_F(StoppedRun, AiredPastItsMarkOnlyWhatWasBothSentAndSealed) {
  for (const std::uint32_t sent : {5, 10, 11, 12, 20, 30}) {
    for (const std::uint32_t sealed : {5, 10, 11, 12, 20, 30}) {
      const RunEnd end = end_if_a_tower_sent(sent, sealed);
      const std::uint32_t aired = std::max(10U, std::min(sent, sealed));
      EXPECT_FALSE(end.never_aired(aired - 1));
      EXPECT_TRUE(end.never_aired(aired));
      EXPECT_EQ(end.unfinished(), aired < 30 ? RangeSet({7, 30}) : RangeSet());
    }
  }
}

TEST_F(StoppedRun, ListsNoReportOfASegmentThatNeverAired) {
  std::erase_if(batches, [](const Batch& one) { return one.segment >= 10; });
  Batch woken = batches.back();
  woken.segment = 29;
  woken.plans_heard.clear();
  run->store(batches);
  run->store(std::vector{seal(woken)});
  OutcomeReader reader(run->directory());
  ASSERT_TRUE(reader.end().never_aired(29));
  EXPECT_EQ(reader.batches_of(9).size(), 2);
  EXPECT_TRUE(reader.batches_of(29).empty());
}

TEST_F(StoppedRun, IsOwedAllThatAiredUntilAHostSaysWhereItLeftOff) {
  EXPECT_EQ(end_if_a_tower_sent(10).due_from(0), RangeSet({0, 8}));
  EXPECT_EQ(end_if_a_tower_sent(10).due_from(1), RangeSet({0, 10}));
  const RunEnd by_a_host(settings.scenario, {}, std::vector{end_mark(settings.id, 0, 8)});
  EXPECT_FALSE(by_a_host.is_early());
  EXPECT_EQ(by_a_host.due_from(0), RangeSet({0, 30}));
}

TEST_F(StoppedRun, ChargesALostHostOnlyWithWhatWasDue) {
  std::erase_if(batches, [](const Batch& one) { return one.segment >= (one.host == 0 ? 8 : 5); });
  run->directory().write_log({.events = {{6, "host-2", "unreachable"}}});
  run->directory().write_off({1});
  const Json told = json();
  EXPECT_EQ(told["events"][0]["cost"]["segments"].dump(), "[[5,7]]");
  EXPECT_EQ(told["written_off"], 8);
}

TEST_F(StoppedRun, StaysIncompleteWhenEveryHostIsWrittenOff) {
  std::erase_if(batches, [](const Batch& one) { return one.segment >= 8; });
  run->directory().write_off({0, 1});
  const Json told = json();
  EXPECT_EQ(told["verdict"], "incomplete");
  EXPECT_EQ(told["written_off"], 0);
}

}  // namespace
}  // namespace layercast
