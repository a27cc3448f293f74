#include "cluster/host/previewer.h"

#include <gmock/gmock.h>

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

// Segment 0 is due at 2 s, and its phones are done at 1.2 s.
class PreviewerTest : public testing::Test {
 protected:
  void offer() { previewer.offer(batch, kDone, 1200ms); }

  // With one reading, which is taken so long after the phones were done.
  bool review(Duration after, Duration at_most, Duration alone_for = {}) {
    const std::vector<ClockReading> readings{{kDone + after, at_most, alone_for, 1}};
    return previewer.review(readings, first_unsealed, kDone + std::max<Duration>(after, 0s));
  }

  static constexpr Instant kDone{100s};
  Batch batch{.outcomes = {{2, Cause::kNone}, {0, Cause::kLoss}, {1, Cause::kFailed}}};
  std::uint32_t first_unsealed = 0;
  std::vector<Batch> sent;
  std::vector<Range> withdrawn;
  Previewer previewer{{1s, 0s, 1s},
                      {.send = [this](Batch one) { sent.push_back(std::move(one)); },
                       .withdraw = [this](Range some) { withdrawn.push_back(some); }}};
};

TEST_F(PreviewerTest, SendsOnceALaterReadingShowsThePhonesOnTimeForBothTowers) {
  offer();
  EXPECT_TRUE(review(-1ms, 1199ms));
  EXPECT_TRUE(review(10ms, 2011ms)) << "the machine may have stood still with its clock";
  EXPECT_TRUE(review(20ms, 1220ms, 1s));
  EXPECT_FALSE(review(1s, 2200ms, 2s)) << "it has asked for long enough";
  EXPECT_THAT(sent, IsEmpty());
  EXPECT_FALSE(review(30ms, 1230ms));
  EXPECT_FALSE(review(40ms, 1240ms));
  EXPECT_THAT(sent, ElementsAre(batch));
}

TEST_F(PreviewerTest, SendsNothingUnlessTheRadioDecidedEveryOutcome) {
  for (const auto& spoil : std::vector<void (*)(Batch&)>{
           [](Batch& one) { one.outcomes[0].cause = Cause::kMissed; },
           [](Batch& one) { one.outcomes[0].absent = Absence::kDown; },
           [](Batch& one) { one.crashed_seats.add(Range::only(2)); },
           [](Batch& one) { one.outcomes.pop_back(), one.missing_slots.add(Range::only(7)); },
           [](Batch& one) {
             one.guests = {{.outcomes = {{0, Cause::kMissed}}}};
           },
           [](Batch& one) {
             one.guests = {{.crashed_places = RangeSet({0, 1})}};
           },
           [](Batch& one) { one.outcomes.clear(); }}) {
    Batch spoilt = batch;
    spoil(spoilt);
    previewer.offer(spoilt, kDone, 1200ms);
  }
  EXPECT_FALSE(review(10ms, 1210ms));
  EXPECT_THAT(sent, IsEmpty());
}

TEST_F(PreviewerTest, SendsNoneOfASegmentThatIsSealed) {
  offer();
  first_unsealed = 1;
  EXPECT_FALSE(review(10ms, 1210ms));
  EXPECT_THAT(sent, IsEmpty());
}

TEST_F(PreviewerTest, TakesBackWhatRestedOnAClockThatHadStoodStill) {
  offer();
  review(10ms, 1210ms);
  batch.segment = 1;
  offer();
  previewer.take_back({kDone - 1s, kDone + 1s});
  review(20ms, 1220ms);
  EXPECT_EQ(sent.size(), 1);
  EXPECT_THAT(withdrawn, ElementsAre(Range{0, 1}));
}

}  // namespace
}  // namespace layercast
