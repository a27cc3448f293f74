#include "video/key_frames.h"

#include <gmock/gmock.h>

#include <cmath>

namespace layercast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr double kNtscFps = 30'000 / 1001.0;

VideoTrack track_with(std::size_t frames, double fps, std::size_t gop) {
  VideoTrack track{
      .file = "/clips/it's.mp4", .codec = "h264", .bytes = 500 * frames, .frames_per_s = fps};
  for (std::size_t frame = 0; frame < frames; ++frame)
    track.frames.push_back({7 + static_cast<double>(frame) / fps, frame % gop == 0});
  return track;
}

SegmentStarts starts_of(const VideoTrack& track) {
  return segment_starts({&track, 1}, 1000).front();
}

std::string refusal_of(const auto&... tracks) {
  try {
    segment_starts(std::vector<VideoTrack>{tracks...}, 1000);
  } catch (const BadInput& error) {
    return error.what();
  }
  return "";
}

TEST(KeyFrames, ThoseOfSceneCutsBeginNoSegment) {
  VideoTrack track = track_with(60, 25, 25);
  track.frames[10].is_key = track.frames[24].is_key = track.frames[26].is_key = true;
  EXPECT_THAT(starts_of(track), ElementsAre(0, 25, 50));
  EXPECT_THAT(starts_of(track_with(60, 25, 1)), ElementsAre(0, 25, 50));
}

TEST(KeyFrames, TheLastFrameOfAWholeSegmentBeginsNoOther) {
  EXPECT_THAT(starts_of(track_with(50, 25, 1)), ElementsAre(0, 25));
  EXPECT_THAT(starts_of(track_with(51, 25, 1)), ElementsAre(0, 25, 50));
}

TEST(KeyFrames, RecordingsThatWereJoinedWithTheirOwnTimesAreRefused) {
  VideoTrack track = track_with(100, 25, 25);
  for (std::size_t frame = 0; frame < 50; ++frame) track.frames[50 + frame] = track.frames[frame];
  EXPECT_THAT(refusal_of(track), HasSubstr("jump back from 8.96 s to 7 s"));
  EXPECT_THAT(refusal_of(track), HasSubstr("-b:v 100k"));
}

TEST(KeyFrames, NtscRatesFitByCountOrByTime) {
  EXPECT_EQ(starts_of(track_with(60'000, kNtscFps, 30)).size(), 2000U);
  VideoTrack by_time = track_with(5990, kNtscFps, 5990);
  for (int second = 0; second < 200; ++second)
    by_time.frames[static_cast<std::size_t>(std::ceil(second * kNtscFps))].is_key = true;
  EXPECT_EQ(starts_of(by_time).size(), 200U);
}

TEST(KeyFrames, ARefusalNamesThePlaceAndBothRemedies) {
  const std::string refusal = refusal_of(track_with(150, 25, 50));
  EXPECT_THAT(refusal, HasSubstr("at 1 s, where segment 1 begins"));
  EXPECT_THAT(refusal, HasSubstr("--segment-ms 2000"));
  EXPECT_THAT(refusal, HasSubstr("ffmpeg -reinit_filter 0 -i '/clips/it'\\''s.mp4' -map"));
}

TEST(KeyFrames, AGopOfNearlyTheRightLengthIsRefused) {
  EXPECT_THAT(refusal_of(track_with(150, 25, 24)), HasSubstr("--segment-ms 960"));
  EXPECT_THAT(refusal_of(track_with(150, 25, 26)), HasSubstr("--segment-ms 1040"));
}

TEST(KeyFrames, AnOpenGopOrAMissingStartIsRefused) {
  VideoTrack track = track_with(75, 25, 25);
  std::swap(track.frames[49], track.frames[50]);
  EXPECT_THAT(refusal_of(track), HasSubstr("segment 2 begins"));
  track.frames[0].is_key = false;
  EXPECT_THAT(refusal_of(track), HasSubstr("segment 0 begins"));
  track.frames[3].time_s.reset();
  EXPECT_THAT(refusal_of(track), HasSubstr("does not say when"));
}

TEST(KeyFrames, AfterAPauseTheFirstFrameBeginsTheSegment) {
  VideoTrack track = track_with(100, 25, 25);
  track.frames.erase(track.frames.begin() + 20, track.frames.begin() + 35);
  track.frames[20].is_key = true;
  EXPECT_THAT(starts_of(track), ElementsAre(0, 20, 35, 60));
}

TEST(KeyFrames, ACameraMayRunALittleFastOrSlow) {
  for (const double fps : {29.9, 30.02})
    EXPECT_EQ(starts_of(track_with(9000, fps, 30)).size(), 300U);
}

TEST(KeyFrames, RenditionsMayEndAFewFramesApart) {
  const std::vector tracks{track_with(30, 15, 15), track_with(62, 30, 30)};
  EXPECT_THAT(segment_starts(tracks, 1000), ElementsAre(ElementsAre(0, 15), ElementsAre(0, 30)));
  EXPECT_THAT(refusal_of(track_with(52, 25, 25), track_with(75, 25, 25)),
              HasSubstr("equally long"));
}

TEST(KeyFrames, RenditionsThatDriftApartAreRefused) {
  VideoTrack exact = track_with(2500, 25, 25);
  exact.file = "/exact.mp4";
  const std::string refusal = refusal_of(exact, track_with(2997, kNtscFps, 30));
  EXPECT_THAT(refusal, HasSubstr("segment 42 would begin at 42 s in /exact.mp4, but at 42.042 s"));
  EXPECT_THAT(refusal, HasSubstr("s-keyed.mp4"));
  EXPECT_THAT(refusal, testing::Not(HasSubstr("exact-keyed.mp4")));
}

TEST(KeyFrames, AnotherLengthIsOfferedOnlyIfItFitsEveryRendition) {
  EXPECT_THAT(refusal_of(track_with(600, 25, 50), track_with(600, 25, 75)),
              HasSubstr("--segment-ms 6000"));
  EXPECT_THAT(refusal_of(track_with(600, kNtscFps, 60)), HasSubstr("--segment-ms 2000"));
}

}  // namespace
}  // namespace layercast
