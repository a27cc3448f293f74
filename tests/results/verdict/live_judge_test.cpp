#include "results/verdict/live_judge.h"

#include "core/base/random.h"
#include "support/verdict_test.h"

namespace layercast {
namespace {

constexpr std::uint32_t kPhones = 40;
constexpr std::uint32_t kSegments = 60;

class LiveJudgeTest : public VerdictTest {
 protected:
  void SetUp() override { begin(two_hosts(kPhones, kSegments)); }

  void deliver(std::uint32_t host, Range segments) {
    std::vector<Batch> some;
    for (std::uint32_t at = segments.begin; at < segments.end; ++at)
      some.push_back(batch(host, at));
    run->store(some);
  }
  Json json_of(const Verdict& told) { return verdict_json(run->directory().settings(), told); }
};

TEST_F(LiveJudgeTest, GoesAsFarAsTheHostsHaveComeAndNotTheTowers) {
  for (const std::uint32_t host : {0, 1}) deliver(host, {0, 2});
  run->store({seal(
      SendRecord{run->directory().settings().id, kFirstTowerWriter, 5, 3, RangeSet({0, 10})})});
  EXPECT_EQ(LiveJudge(run->directory()).look().totals.all.scheduled(), 2 * kPhones);
}

TEST_F(LiveJudgeTest, EndsOnTheVerdictHoweverTheReportsCame) {
  constexpr std::array kKinds{kBothLayers, kBaseOnly, kNoLayer, Outcome{1, Cause::kRank}};
  for (std::uint64_t seed = 0; seed < 5; ++seed) {
    RunSettings settings = two_hosts(kPhones, kSegments);
    settings.scenario.events = {{.at_s = 20, .for_s = 15, .groups = {0}}};
    begin(settings);
    Random random(Stream::kLosses, {seed});
    for (Batch& one : batches) {
      for (Outcome& outcome : one.outcomes) outcome = kKinds.at(random.below(kKinds.size()));
    }
    for (std::uint32_t segment = 10; segment < 25; ++segment) {
      batch(1, segment).mark_absent(Absence::kPaused);
    }
    outcome(2, 30) = {0, Cause::kMissed};
    run->directory().write_log({.events = {{10, "host-2", "pause", 15}}});

    LiveJudge judge(run->directory());
    std::array<std::uint32_t, 2> sent{};
    while (std::ranges::min(sent) < kSegments) {
      const std::uint32_t host = random.below(2);
      const std::uint32_t end = std::min<std::uint32_t>(sent[host] + random.below(12), kSegments);
      deliver(host, {std::exchange(sent[host], end), end});
      EXPECT_EQ(judge.look().totals.all.unreported,
                (std::ranges::max(sent) - std::ranges::min(sent)) * kPhones / 2);
    }
    EXPECT_EQ(json_of(judge.look()), json()) << "seed " << seed;
  }
}

TEST_F(LiveJudgeTest, ReadsNoSettledSegmentAgain) {
  for (const std::uint32_t host : {0, 1}) deliver(host, {0, 30});
  LiveJudge judge(run->directory());
  judge.look();
  // A second incarnation's lower layers would count, where they were read.
  std::vector again{run->batch(0, 0, kNoLayer), run->batch(0, 29, kNoLayer)};
  for (Batch& one : again) one.incarnation = 2;
  run->store(again);
  const Totals totals = judge.look().totals;
  EXPECT_EQ(totals.timeline.at(0).all.layers[0], 0U);
  EXPECT_EQ(totals.timeline.at(29).all.layers[0], kPhones / 2);
}

TEST_F(LiveJudgeTest, CatchesUpALookAtATimePastAHostThatNeverReports) {
  outcome(0, kSegments - 1) = kNoLayer;
  deliver(0, {0, kSegments});
  LiveJudge judge(run->directory(), 20 * kPhones);
  for (const std::uint32_t segments : {20, 40, 60})
    EXPECT_EQ(judge.look().totals.segments, segments);
  const Verdict told = judge.look();
  EXPECT_EQ(told.totals.all.unreported, kSegments * kPhones / 2);
  EXPECT_EQ(told.worst.by_share.size(), 1U);

  // Only half a look's segments were kept open for it.
  deliver(1, {0, kSegments});
  EXPECT_EQ(judge.look().totals.all.unreported, (kSegments - 10) * kPhones / 2);
  EXPECT_EQ(verdict().totals.all.unreported, 0U);
}

}  // namespace
}  // namespace layercast
