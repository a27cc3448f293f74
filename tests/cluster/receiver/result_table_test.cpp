#include "cluster/receiver/result_table.h"

#include <gtest/gtest.h>

#include "support/small_run.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

class ResultTableTest : public testing::Test {
 protected:
  SmallRun run{100};
  AlignedBytes memory = AlignedBytes(ResultTable::bytes_for(run.settings));
  ResultTable table{memory, run.settings};
};

TEST_F(ResultTableTest, AnEntryBelongsToItsOwnSegmentAlone) {
  const std::uint32_t same_row = ResultTable::rows_for(run.scenario);
  EXPECT_FALSE(table.result(0, 99));
  table.set_result(0, 99, {{1, Cause::kLoss}, 1500ms});

  EXPECT_EQ(table.result(0, 99)->outcome, (Outcome{1, Cause::kLoss}));
  EXPECT_FALSE(table.result(same_row, 99));
}

TEST_F(ResultTableTest, ADecodeNeverLooksEarlierThanItWas) {
  for (const Duration time : {0ns, 1ns, 1'234'567'891ns, 59'995'000'000ns}) {
    table.set_result(3, 0, {{2, Cause::kNone}, time, time / 2});
    EXPECT_GE(table.result(3, 0)->latency, time / 2);
    EXPECT_LE(table.result(3, 0)->latency, time / 2 + 1ms);
    EXPECT_GE(table.result(3, 0)->decode_time, time);
    EXPECT_LE(table.result(3, 0)->decode_time, time + 1ms);
  }
}

TEST_F(ResultTableTest, KeepsADecodeFromTheOpeningToTheLastMomentThatCounts) {
  RunSettings settings = run.settings;
  settings.scenario.deadline_ms = 20;
  settings.scenario.extra_head_start = 1s;
  AlignedBytes own_memory(ResultTable::bytes_for(settings));
  ResultTable early(own_memory, settings);
  const Duration opening = settings.scenario.times().opening(0) - settings.scenario.start_of(1);
  for (const Duration time : {opening, Duration(19ms)}) {
    early.set_result(3, 0, {{2, Cause::kNone}, time});
    EXPECT_EQ(early.result(3, 0)->decode_time, time);
  }
}

TEST_F(ResultTableTest, AScribbleIsNoResult) {
  std::ranges::copy(random_bytes(memory.size(), 1), memory.begin());
  for (std::uint32_t segment = 0; segment < run.scenario.segments; ++segment) {
    for (std::uint32_t place = 0; place < 100; ++place) ASSERT_FALSE(table.result(segment, place));
  }
}

TEST_F(ResultTableTest, AnOutcomeThatNoPhoneCanHaveIsAFailure) {
  for (const Outcome impossible : {Outcome{3, Cause::kNone}, Outcome{1, Cause::kNone},
                                   Outcome{2, Cause::kLoss}, Outcome{0, Cause::kOffAir}}) {
    table.set_result(0, 0, {impossible});
    EXPECT_EQ(table.result(0, 0)->outcome, (Outcome{0, Cause::kFailed}));
  }
}

}  // namespace
}  // namespace layercast
