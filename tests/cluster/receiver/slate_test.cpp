#include "cluster/receiver/slate.h"

#include <gtest/gtest.h>

#include "support/small_run.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

class SlateTest : public testing::Test {
 protected:
  SmallRun run{100};
  AlignedBytes memory = AlignedBytes(Slate::bytes_for(run.settings));
  Slate slate{memory, run.settings};
};

TEST_F(SlateTest, AnEntryBelongsToItsOwnSegmentAlone) {
  const std::uint32_t same_row = Slate::rows_for(run.scenario);
  EXPECT_FALSE(slate.result(0, 99));
  slate.set_result(0, 99, {{1, Cause::kLoss}, 1500ms});
  slate.set_paused(0);

  EXPECT_EQ(slate.result(0, 99)->outcome, (Outcome{1, Cause::kLoss}));
  EXPECT_TRUE(slate.paused(0));
  EXPECT_FALSE(slate.result(same_row, 99));
  EXPECT_FALSE(slate.paused(same_row));
}

TEST_F(SlateTest, ADecodeNeverLooksEarlierThanItWas) {
  for (const Duration time : {0ns, 1ns, 1'234'567'891ns, 60'000'000'000ns}) {
    slate.set_result(3, 0, {{2, Cause::kNone}, time});
    EXPECT_GE(slate.result(3, 0)->decode_time, time);
    EXPECT_LE(slate.result(3, 0)->decode_time, time + 1ms);
  }
}

TEST_F(SlateTest, AScribbleIsNoResult) {
  std::ranges::copy(random_bytes(memory.size(), 1), memory.begin());
  for (std::uint32_t segment = 0; segment < run.scenario.segments; ++segment) {
    for (std::uint32_t place = 0; place < 100; ++place) ASSERT_FALSE(slate.result(segment, place));
  }
}

TEST_F(SlateTest, AnOutcomeThatNoPhoneCanHaveIsAFailure) {
  for (const Outcome impossible : {Outcome{3, Cause::kNone}, Outcome{1, Cause::kNone},
                                   Outcome{2, Cause::kLoss}, Outcome{0, Cause::kOffAir}}) {
    slate.set_result(0, 0, {impossible});
    EXPECT_EQ(slate.result(0, 0)->outcome, (Outcome{0, Cause::kFailed}));
  }
}

}  // namespace
}  // namespace layercast
