#include "cluster/host/timeliness.h"

#include <gmock/gmock.h>

#include "core/base/random.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using Readings = std::vector<ClockReading>;

// The host's clock reads the run time, until it stands still.
class TimelinessTest : public testing::Test {
 protected:
  Batch seal(Duration decoded_by, const Readings& readings, Outcome outcome = {1, Cause::kNone}) {
    Batch batch{.outcomes = {outcome}};
    timeliness.note_decoding(0, Instant(), Instant(decoded_by));
    timeliness.add_to(batch, readings, Instant(decoded_by + 1s));
    return batch;
  }
  static ClockReading reading(Duration at, Duration lag = {}) { return {Instant(at), at + lag}; }

  const Scenario scenario{};
  const Duration deadline = scenario.deadline_of(0);
  Timeliness timeliness{scenario};
};

TEST_F(TimelinessTest, AReadingAfterTheDecodeConfirmsItAndOneBeforeItDoesNot) {
  EXPECT_FALSE(seal(1s, {reading(1001ms)}).unconfirmed);
  EXPECT_FALSE(timeliness.is_waiting());
  EXPECT_EQ(seal(1s, {reading(999ms)}).unconfirmed,
            (Batch::Unconfirmed{boot_number(), Instant(1s)}));
  EXPECT_TRUE(timeliness.is_waiting());
}

TEST_F(TimelinessTest, AReceiverThatNeverFinishesLeavesTheOthersTheirSlack) {
  timeliness.note_decoding(0, Instant(), Instant(1h));
  const Readings loose{reading(1h, 200ms)};
  EXPECT_FALSE(timeliness.is_confirmed(0, loose));
  timeliness.note_last_decode(0, deadline - scenario.start_of(1) - 200ms);
  EXPECT_TRUE(timeliness.is_confirmed(0, loose));
  EXPECT_FALSE(timeliness.is_confirmed(0, Readings{reading(1h, 300ms)}));
}

TEST_F(TimelinessTest, ABatchWithNoLayerNeedsNone) { EXPECT_FALSE(seal(1s, {}, {}).unconfirmed); }

TEST_F(TimelinessTest, ALaterReadingIsReportedOnceAndOnlyIfItIsTheFirstOrConfirms) {
  seal(deadline, {});
  EXPECT_THAT(timeliness.review(Readings{reading(deadline - 1ms)}), IsEmpty());
  EXPECT_THAT(timeliness.review(Readings{reading(1min, 1s)}), ElementsAre(reading(1min, 1s)));
  EXPECT_THAT(timeliness.review(Readings{reading(1h, 1ms)}), IsEmpty());
  EXPECT_THAT(timeliness.review(Readings{reading(1h)}), ElementsAre(reading(1h)));
  EXPECT_THAT(timeliness.review(Readings{reading(2h)}), IsEmpty());
  EXPECT_FALSE(timeliness.is_waiting());
}

TEST_F(TimelinessTest, ABatchIsUnansweredOnceUnlessItIsConfirmedForBothTowers) {
  seal(1s, {{Instant(1100ms), 1100ms, 1min, 0b01}});
  EXPECT_THAT(timeliness.take_unanswered(Instant(1999ms)), IsEmpty());
  EXPECT_THAT(timeliness.take_unanswered(Instant(2s)), ElementsAre(0));
  EXPECT_THAT(timeliness.take_unanswered(Instant(1h)), IsEmpty());
  seal(1s, {});
  timeliness.review(Readings{reading(1min)});
  EXPECT_THAT(timeliness.take_unanswered(Instant(1h)), IsEmpty());
}

TEST_F(TimelinessTest, ALoneTowersReadingIsNotedInTheBatchAndTheOthersIsStillAwaited) {
  const auto lone = [](Duration at, TowerSet tower) {
    return ClockReading{Instant(at), at, at, tower};
  };
  EXPECT_EQ(seal(1s, {lone(2s, 0b01)}).unconfirmed,
            (Batch::Unconfirmed{boot_number(), Instant(1s), 0b01}));
  EXPECT_THAT(timeliness.review(Readings{lone(3s, 0b01)}), IsEmpty());
  EXPECT_THAT(timeliness.review(Readings{lone(4s, 0b10)}), ElementsAre(lone(4s, 0b10)));
  EXPECT_FALSE(timeliness.is_waiting());

  timeliness.expect_predecessor(Instant(5s));
  EXPECT_THAT(timeliness.review(Readings{lone(6s, 0b01), lone(7s, 0b01), reading(8s)}),
              ElementsAre(lone(6s, 0b01), reading(8s)));
}

TEST_F(TimelinessTest, ASuccessorReportsItsFirstReadingAndEachThatIsMuchBetter) {
  timeliness.expect_predecessor(Instant());
  EXPECT_TRUE(timeliness.is_waiting());
  EXPECT_THAT(timeliness.review(Readings{reading(5s, 1s), reading(6s, 1ms), reading(7s)}),
              ElementsAre(reading(5s, 1s), reading(6s, 1ms)));
  EXPECT_FALSE(timeliness.is_waiting());
}

TEST_F(TimelinessTest, ASuccessorIsNotContentWithAReadingFromBeforeItStarted) {
  timeliness.expect_predecessor(Instant(5s));
  EXPECT_THAT(timeliness.review(Readings{reading(4s)}), IsEmpty());
  EXPECT_TRUE(timeliness.is_waiting());
  EXPECT_THAT(timeliness.review(Readings{reading(6s)}), ElementsAre(reading(6s)));
}

TEST_F(TimelinessTest, NoFreezeAndNoDelayOfAnAnswerConfirmsALateDecode) {
  Random random(Stream::kSpareRelays, {2});
  const auto up_to = [&](std::uint32_t ms) { return Duration(random.below(ms) * 1ms); };
  int late = 0;
  for (int trial = 0; trial < 10'000; ++trial) {
    const Duration frozen_at = up_to(4000);
    const Duration freeze = up_to(1500);
    const auto truth = [&](Duration own) { return own < frozen_at ? own : own + freeze; };
    const Duration decoded = deadline - up_to(1000);
    const Duration asked = up_to(4000);
    const Batch batch = seal(decoded, {{Instant(asked), truth(asked + up_to(200))}});
    if (truth(decoded) <= deadline) continue;
    ++late;
    ASSERT_TRUE(batch.unconfirmed) << trial;
  }
  EXPECT_GT(late, 1000);
}

}  // namespace
}  // namespace layercast
