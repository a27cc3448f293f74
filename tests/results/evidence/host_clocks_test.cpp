#include "results/evidence/host_clocks.h"

#include <gmock/gmock.h>

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr Outcome kDecoded{2, Cause::kNone};
constexpr Outcome kMissed{0, Cause::kMissed};
constexpr Outcome kInDoubt{0, Cause::kInDoubt};

// The batch was decoded at 1.5 s by its host's clock, and its deadline is at 2 s.
class HostClocksTest : public testing::Test {
 protected:
  std::vector<Outcome> judged() const {
    const HostClocks clocks(settings, holdings, records);
    Batch copy = batch;
    clocks.note_freeze(copy);
    clocks.demand_confirmation(copy, is_cut_off, others);
    return copy.outcomes;
  }
  void add_reading(Duration lag) {
    const Incarnation::Mark mark{.reading = {{Instant(9s), 9s + lag}}, .boot = 1};
    records.push_back({.mark = mark});
  }

  static RunSettings two_phones() {
    RunSettings settings{.scenario = {.segment_ms = 1000, .deadline_ms = 1000}};
    settings.scenario.groups = {{.phones = 1, .target_layer = 1},
                                {.first_phone = 1, .phones = 1, .target_layer = 2}};
    settings.scenario.segments = 20;
    return settings;
  }

  const RunSettings settings = two_phones();
  Holdings holdings;
  std::vector<Incarnation> records;
  bool is_cut_off = false;
  std::vector<Batch> others;
  Batch batch{
      .incarnation = 7, .outcomes = {kDecoded, kMissed}, .unconfirmed = {{1, Instant(1500ms)}}};
};

TEST_F(HostClocksTest, AReadingMustShowThatTheDecodeWasNotLateAtAll) {
  add_reading(501ms);
  EXPECT_THAT(judged(), ElementsAre(kInDoubt, kMissed));
  add_reading(500ms);
  EXPECT_THAT(judged(), ElementsAre(kDecoded, kMissed));
}

TEST_F(HostClocksTest, APauseThatWasSealedAheadOfACrashIsItsGapAndADecodeStands) {
  constexpr Outcome kPaused{0, Cause::kMissed, Absence::kPaused};
  constexpr Outcome kFailed{0, Cause::kFailed};
  batch.unconfirmed.reset();
  records.push_back({.mark = Incarnation::Mark{.of = 7, .sealed_ahead = {0, 2}}});
  EXPECT_THAT(judged(), ElementsAre(kDecoded, kMissed));
  batch.outcomes = {kPaused, kPaused};
  EXPECT_THAT(judged(), ElementsAre(kFailed, kFailed));
  batch.segment = 2;
  EXPECT_THAT(judged(), ElementsAre(kPaused, kPaused));
}

// Later formats have precedence.h.
TEST_F(HostClocksTest, AnUnconfirmedDecodeSaysNothingAgainstItsHostsConfirmedBatch) {
  batch.format = kFormatOf07;
  constexpr Outcome kBaseOnly{1, Cause::kLoss};
  others = {{.host = 1, .outcomes = {kDecoded, kDecoded}}, batch};
  EXPECT_THAT(judged(), ElementsAre(kInDoubt, kMissed));
  others.push_back({.incarnation = 6, .outcomes = {kDecoded, kDecoded}});
  EXPECT_THAT(judged(), ElementsAre(kDecoded, kMissed));
  others.back().outcomes = {kBaseOnly, kDecoded};
  batch.outcomes = {kDecoded, kBaseOnly};
  EXPECT_THAT(judged(), ElementsAre(kBaseOnly, kInDoubt));
  others.back().outcomes.front() = {0, Cause::kMissed, Absence::kPaused};
  EXPECT_THAT(judged(), ElementsAre(kInDoubt, kInDoubt));
  constexpr Outcome kPausedLater{1, Cause::kMissed, Absence::kPaused};
  others.back().outcomes = {kPausedLater, kPausedLater};
  EXPECT_THAT(judged(), ElementsAre(kPausedLater, kInDoubt));
}

TEST_F(HostClocksTest, ButItStillDoesInAnEarlierReleasesRun) {
  others = {{.incarnation = 6, .outcomes = {kDecoded, kDecoded}}};
  batch.format = kFormatOf06;
  EXPECT_THAT(judged(), ElementsAre(kInDoubt, kMissed));
}

TEST_F(HostClocksTest, OneTowersWordIsEnoughOnlyIfTheOtherDidNotOutlastTheDeadline) {
  batch.unconfirmed->timely_for = 0b01;
  holdings[{kFirstTowerWriter, 1}].add({0, 20});
  holdings[{kFirstTowerWriter + 1, 1}].add({0, 4});
  EXPECT_THAT(judged(), ElementsAre(kDecoded, kMissed));
  holdings[{kFirstTowerWriter + 1, 1}].add({4, 5});
  EXPECT_THAT(judged(), ElementsAre(kInDoubt, kMissed));
  add_reading(3s);
  records.push_back({.mark = {{.reading = {{Instant(9s), 9s, 8s, 0b01}}, .boot = 1}}});
  EXPECT_THAT(judged(), ElementsAre(kInDoubt, kMissed));
  records.back().mark->reading->alone_for = 7s;
  EXPECT_THAT(judged(), ElementsAre(kDecoded, kMissed));
}

TEST_F(HostClocksTest, AKillOrACutThatKeptAllReadingsAwayMakesOnlyTheDecodersAbsent) {
  EXPECT_THAT(judged(), ElementsAre(kInDoubt, kMissed));
  records.push_back({.id = 8, .previous = {{.id = 7}}});
  EXPECT_THAT(judged(), ElementsAre(Outcome{0, Cause::kMissed, Absence::kDown}, kMissed));
  is_cut_off = true;
  EXPECT_THAT(judged(), ElementsAre(Outcome{0, Cause::kMissed, Absence::kCutOff}, kMissed));
  add_reading(1s);
  EXPECT_THAT(judged(), ElementsAre(kInDoubt, kMissed));
}

TEST_F(HostClocksTest, AKillExcusesNoBatchWhoseReadingWasAlreadyOverdue) {
  records.push_back({.id = 8, .previous = {{.id = 7}}});
  records.push_back({.mark = {{.of = 7, .unanswered = {{.segment = 1}}}}});
  EXPECT_THAT(judged(), ElementsAre(Outcome{0, Cause::kMissed, Absence::kDown}, kMissed));
  batch.segment = 1;
  EXPECT_THAT(judged(), ElementsAre(kInDoubt, kMissed));
}

TEST_F(HostClocksTest, AFreezeAtAnUnknownTimeExcusesNoMiss) {
  batch.unconfirmed.reset();
  records.push_back({.mark = {{.of = 7, .frozen = {0, 1}}}});
  EXPECT_THAT(judged(), ElementsAre(Outcome{2, Cause::kNone, Absence::kPaused}, kInDoubt));
}

TEST_F(HostClocksTest, NoKillCutOrFreezeExcusesAPhoneThatTheRadioKeptBelowItsTarget) {
  batch.outcomes = {{1, Cause::kLoss}, {1, Cause::kRank}};
  records.push_back({.id = 8, .previous = {{.id = 7}}});
  EXPECT_THAT(judged(), ElementsAre(Outcome{0, Cause::kMissed, Absence::kDown}, kInDoubt));
  is_cut_off = true;
  batch.outcomes[1] = {0, Cause::kLoss};
  EXPECT_THAT(judged(), ElementsAre(Outcome{0, Cause::kMissed, Absence::kCutOff}, kInDoubt));
  batch.unconfirmed.reset();
  records.push_back({.mark = {{.of = 7, .frozen = {0, 1}}}});
  EXPECT_THAT(judged(), ElementsAre(Outcome{1, Cause::kLoss, Absence::kPaused}, kInDoubt));
}

}  // namespace
}  // namespace layercast
