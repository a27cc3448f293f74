#include "live/send/gatherer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>

#include "live/made_up_video.h"
#include "live/send/pacer.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class Gathering : public testing::Test {
 protected:
  void add(std::size_t rendition, MediaTime start, int pictures = 25) {
    gatherer.add(rendition, made_up_clip({.start = start, .pictures = pictures, .seed = rendition}),
                 now);
  }

  // Only that encoder gives bytes meanwhile.
  void run_on(std::size_t rendition, Duration time) {
    now += time;
    gatherer.hear(rendition, now);
  }

  // As "2000+1000:1-", for its start, its length, and the renditions that it has.
  std::string take() {
    const std::optional<RenditionClips> clips = gatherer.take(now);
    if (!clips) return "";
    std::string times;
    std::string renditions;
    for (const std::optional<Clip>& clip : *clips) {
      renditions += clip ? std::to_string(renditions.size() + 1) : "-";
      if (clip)
        times = std::to_string(clip->start / 1ms) + "+" + std::to_string(clip->length / 1ms);
    }
    return times + ":" + renditions;
  }

  Complaints complaints;
  Gatherer gatherer{2, 1s, complaints.complainer()};
  Instant now;
};

TEST_F(Gathering, GivesAllRenditionsTheLowestsTimeAndSound) {
  const Clip low = made_up_clip({});
  gatherer.add(1, made_up_clip({.start = 2080ms, .seed = 2}), now);
  EXPECT_EQ(take(), "");
  gatherer.add(0, low, now);
  const RenditionClips clips = gatherer.take(now).value();
  EXPECT_EQ(clips[0], low);
  const Clip& high = clips[1].value();
  EXPECT_EQ(high.start, low.start);
  ASSERT_EQ(high.units.size(), low.units.size());
  for (std::size_t index = 0; index < low.units.size(); ++index)
    EXPECT_EQ(high.units[index] == low.units[index], !low.units[index].is_picture());
}

TEST_F(Gathering, TakesTheSoundOfAHigherOneIfTheLowestHasNone) {
  gatherer.add(0, made_up_clip({.has_sound = false}), now);
  add(1, 2s);
  const Clip low = gatherer.take(now).value()[0].value();
  EXPECT_EQ(low.tracks, (std::vector{kH264, kAac}));
  EXPECT_EQ(low.units.size(), 30);
}

TEST_F(Gathering, KeepsAChangeOfSceneWithinItsSegment) {
  for (int cut = 1; cut < 24; ++cut) {
    const MediaTime start = 1s * cut;
    add(1, start);
    add(0, start, cut);
    EXPECT_EQ(take(), "");
    add(0, start + kPicture * cut, 25 - cut);
    EXPECT_EQ(take(), std::to_string(cut) + "000+1000:12");
  }
  EXPECT_EQ(complaints.text, "");
}

TEST(GatheringAtAnyRate, EachForcedKeyFrameEndsASegment) {
  for (const MediaTime picture :
       {MediaTime(3003), MediaTime(3750), MediaTime(1500), MediaTime(6000)}) {
    for (const MediaTime segment : {MediaTime(200ms), MediaTime(500ms), MediaTime(1s)}) {
      Complaints complaints;
      Gatherer gatherer(1, segment, complaints.complainer());
      const auto key = [&](int number) {
        return (segment * number + picture - MediaTime(1)) / picture;
      };
      for (int number = 3; number < 1200; ++number) {
        Clip gop = made_up_clip({.start = picture * key(number),
                                 .pictures = static_cast<int>(key(number + 1) - key(number)),
                                 .most_bytes = 1});
        gop.length = picture * (key(number + 1) - key(number));
        gatherer.add(0, gop, {});
        ASSERT_TRUE(gatherer.take({}))
            << picture.count() << " " << segment.count() << " " << number;
      }
      EXPECT_EQ(complaints.text, "");
    }
  }
}

TEST_F(Gathering, WaitsOnceForARenditionThatStopsAndTakesItBack) {
  gatherer.hear(1, now);
  add(0, 2s);
  EXPECT_EQ(take(), "");
  run_on(0, Pacer::kLongestWait - 100ms);
  EXPECT_EQ(take(), "2000+1000:1-");
  add(0, 3s);
  EXPECT_EQ(take(), "3000+1000:1-");
  EXPECT_THAT(complaints.text, HasSubstr("rendition 2 is left out"));
  add(1, 3s);
  add(0, 4s);
  EXPECT_EQ(take(), "");
  add(1, 4s);
  EXPECT_EQ(take(), "4000+1000:12");
}

TEST_F(Gathering, WaitsForTheLowestWhileItRunsAndNeverRepeatsItsPast) {
  add(0, 2s);
  add(1, 2s);
  EXPECT_EQ(take(), "2000+1000:12");
  add(1, 3s);
  run_on(0, 1900ms);
  gatherer.hear(1, now);
  EXPECT_EQ(take(), "");
  run_on(1, Pacer::kLongestWait - 100ms);
  EXPECT_EQ(take(), "3000+1000:-2");
  add(1, 4s);
  EXPECT_EQ(take(), "4000+1000:-2");
  add(0, 3s);
  add(0, 4s);
  add(1, 5s);
  EXPECT_EQ(take(), "");
  add(0, 5s);
  EXPECT_EQ(take(), "5000+1000:12");
}

TEST_F(Gathering, WaitsThroughAStallOfAllEncoders) {
  gatherer.hear(1, now);
  add(0, 2s);
  now += 1s;
  EXPECT_EQ(take(), "");
}

TEST_F(Gathering, WaitsForSlidesThatAreAPictureBehind) {
  Clip slides = made_up_clip({.pictures = 3});
  slides.length = 1s;
  gatherer.hear(1, now);
  gatherer.add(0, slides, now);
  run_on(0, 340ms);
  EXPECT_EQ(take(), "");
  gatherer.add(1, slides, now);
  EXPECT_EQ(take(), "2000+1000:12");
}

struct Gathered {
  int with_both = 0;
  Duration longest_wait{};
  Duration last_wait{};
};

// Twenty seconds of the lower encoder. The upper one begins `lag` later, and takes `pace` times as
// long.
Gathered gathered_with(Duration segment, Duration lag, double pace = 1) {
  Complaints complaints;
  Gatherer gatherer(2, std::chrono::round<MediaTime>(segment), complaints.complainer());
  const auto pictures = static_cast<int>(segment / 40ms);
  Gathered gathered;
  std::array<int, 2> given{};
  for (Duration now{}; now < 20s; now += 10ms) {
    for (const std::size_t rendition : {0, 1}) {
      const Duration encoded = rendition == 0 ? now : from_seconds(to_seconds(now - lag) / pace);
      if (encoded >= 0s) gatherer.hear(rendition, Instant(now));
      if (encoded < segment * (given[rendition] + 1)) continue;
      const MediaTime start = kPicture * pictures * given[rendition]++;
      gatherer.add(rendition, made_up_clip({.start = start, .pictures = pictures}), Instant(now));
    }
    while (const std::optional<RenditionClips> clips = gatherer.take(Instant(now))) {
      gathered.with_both += clips->back() ? 1 : 0;
      gathered.last_wait = now - std::chrono::round<Duration>(clips->front().value().end());
      gathered.longest_wait = std::max(gathered.longest_wait, gathered.last_wait);
    }
  }
  return gathered;
}

TEST(GatheringFromALaggingEncoder, WaitsJustAsLongAsItLags) {
  for (const Duration segment : {200ms, 1000ms, 2000ms}) {
    for (const Duration lag : {90ms, 730ms, 2390ms}) {
      const Gathered gathered = gathered_with(segment, lag);
      EXPECT_EQ(gathered.with_both, (20s - lag) / segment);
      EXPECT_LE(gathered.longest_wait, lag + 10ms);
    }
  }
}

TEST(GatheringFromALaggingEncoder, IsHeldUpOnlyOnceByOneThatCannotKeepUp) {
  for (const Duration segment : {200ms, 1000ms}) {
    for (const Gathered gathered : {gathered_with(segment, 4s), gathered_with(segment, 0s, 1.4)}) {
      EXPECT_EQ(gathered.longest_wait, Gatherer::kPatience);
      EXPECT_EQ(gathered.last_wait, 0s);
    }
  }
}

TEST_F(Gathering, LeavesOutARenditionWhoseKeyFramesAreElsewhere) {
  for (int second = 2; second < 10; ++second) {
    add(1, 1s * second + (second < 6 ? -600ms : 400ms));
    add(0, 1s * second);
    EXPECT_EQ(take(), std::to_string(second) + "000+1000:1-");
    now += 1s;
  }
  EXPECT_THAT(complaints.text, HasSubstr("-force_key_frames"));
}

TEST_F(Gathering, GoesOnWhenAllEncodersStartAgain) {
  for (const MediaTime start : {MediaTime(6s), MediaTime(2s)}) {
    add(0, start, start == 6s ? 10 : 25);
    add(1, start, start == 6s ? 10 : 25);
  }
  EXPECT_EQ(take(), "6000+400:12");
  EXPECT_EQ(take(), "2000+1000:12");
}

TEST_F(Gathering, GivesWhatBrokeOffWithoutWaitingForMore) {
  for (const std::size_t rendition : {0, 1}) {
    EXPECT_EQ(take(), "");
    add(rendition, 6s, 10);
    gatherer.break_off(rendition);
  }
  EXPECT_EQ(take(), "6000+400:12");
}

TEST(GatheringFromAFile, KeepsAllThatOneReadGives) {
  Complaints complaints;
  Gatherer gatherer(1, 1s, complaints.complainer(), /*is_live=*/false);
  for (int second = 0; second < 60; ++second)
    gatherer.add(0, made_up_clip({.start = 1s * second}), Instant(second / 30 * 27s));
  for (int second = 0; second < 60; ++second)
    EXPECT_EQ(gatherer.take(Instant(1min)).value()[0].value().start, 1s * second);
}

TEST_F(Gathering, FillsAGapInTheLowestFromAHigherOne) {
  add(0, 2s);
  for (const MediaTime start : {2s, 3s, 4s}) add(1, start);
  add(0, 4s);
  for (const char* segment : {"2000+1000:12", "3000+1000:-2", "4000+1000:12"})
    EXPECT_EQ(take(), segment);
}

TEST(GatheringShortSegments, PairsRenditionsWhoseReorderingShiftsThem) {
  Complaints complaints;
  Gatherer gatherer(2, 200ms, complaints.complainer());
  const auto high = [](MediaTime start) {
    return made_up_clip(
        {.start = start + 112ms, .pictures = 5, .has_sound = false, .reordering = 133ms});
  };
  for (const MediaTime start : {1800ms, 2000ms}) gatherer.add(1, high(start), {});
  gatherer.add(0, made_up_clip({.pictures = 5, .has_sound = false}), {});
  EXPECT_EQ(gatherer.take({}).value()[1].value().units, high(2s).units);
}

// Each rendition has seeded outages, though never both at once, and the upper one may lag.
TEST(GatheringThroughOutages, EverySegmentGoesOnceAndInOrderAndTheAccountBalances) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    Random random(Stream::kLosses, {seed});
    Complaints complaints;
    Gatherer gatherer(2, 1s, complaints.complainer());
    Pacer pacer(1s, true, std::nullopt);
    const Duration lag = 50ms * random.below(20);
    std::vector<int> away(64, -1);
    for (int second = 2; second < 50; second += 2) {
      const auto rendition = static_cast<int>(random.below(2));
      for (std::uint32_t left = random.below(6); left > 0; --left) away[second++] = rendition;
    }
    std::uint64_t came = 0;
    std::uint64_t went = 0;
    MediaTime next{};
    for (Duration now{}; now < 62s; now += 50ms) {
      for (const int rendition : {0, 1}) {
        const Duration filmed = now - lag * rendition;
        const std::int64_t second = (filmed - 1ms) / 1s;
        if (filmed <= 0s || second >= 60 || away[second] == rendition) continue;
        gatherer.hear(rendition, Instant(now));
        if (filmed % 1s != 0s) continue;
        gatherer.add(rendition, made_up_clip({.start = 1s * second, .most_bytes = 1}),
                     Instant(now));
        came += 25;
      }
      for (std::size_t leader = gatherer.last_leader();
           const auto clips = gatherer.take(Instant(now));) {
        if (std::exchange(leader, gatherer.last_leader()) != gatherer.last_leader())
          pacer.change_encoder();
        EXPECT_TRUE(pacer.admits(gatherer.last_whole()));
        ASSERT_EQ((*clips)[leader].value().start, next);
        next += 1s;
        for (const std::optional<Clip>& clip : *clips) went += clip ? clip->count().pictures : 0;
      }
    }
    EXPECT_EQ(next, 60s);
    EXPECT_EQ(went + complaints.left_out.pictures, came);
  }
}

TEST_F(Gathering, CountsWhatItHolds) {
  for (const MediaTime start : {2s, 3s}) add(0, start);
  add(1, 2s);
  EXPECT_EQ(take(), "2000+1000:12");
  EXPECT_EQ(gatherer.held(), (UnitCount{25, 5}));
}

TEST_F(Gathering, RefusesTwoCodecs) {
  Clip other = made_up_clip({});
  other.tracks[0].type = 0x24;
  add(0, 2s);
  gatherer.add(1, other, now);
  EXPECT_EQ(take(), "2000+1000:1-");
  EXPECT_TRUE(complaints.has_lasting);
}

TEST_F(Gathering, GivesTheLastPicturesAtTheEnd) {
  add(0, 2s, 5);
  add(1, 2s, 5);
  EXPECT_EQ(take(), "");
  gatherer.end(0);
  gatherer.end(1);
  EXPECT_FALSE(gatherer.is_finished());
  EXPECT_EQ(take(), "2000+200:12");
  EXPECT_TRUE(gatherer.is_finished());
}

}  // namespace
}  // namespace layercast
