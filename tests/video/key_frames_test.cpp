#include "video/key_frames.h"

#include <gmock/gmock.h>

#include <cmath>

namespace layercast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr double kNtscFps = 30'000 / 1001.0;

VideoTrack track_with(std::size_t frames, double fps, std::size_t gop) {
  VideoTrack track{.file = "/clips/it's.mp4", .codec = "h264", .bytes = 500 * frames};
  for (std::size_t frame = 0; frame < frames; ++frame)
    track.frames.push_back({7 + static_cast<double>(frame) / fps, frame % gop == 0});
  return track;
}

std::string refusal_of(const VideoTrack& track) {
  try {
    segment_starts(track, 1000);
  } catch (const BadInput& error) {
    return error.what();
  }
  return "";
}

TEST(KeyFrames, ThoseOfSceneCutsBeginNoSegment) {
  VideoTrack track = track_with(60, 25, 25);
  track.frames[10].is_key = track.frames[24].is_key = track.frames[26].is_key = true;
  EXPECT_THAT(segment_starts(track, 1000), ElementsAre(0, 25, 50));
  EXPECT_THAT(segment_starts(track_with(60, 25, 1), 1000), ElementsAre(0, 25, 50));
}

TEST(KeyFrames, NtscRatesFitByCountOrByTime) {
  EXPECT_EQ(segment_starts(track_with(60'000, kNtscFps, 30), 1000).size(), 2000U);
  VideoTrack by_time = track_with(5990, kNtscFps, 5990);
  for (int second = 0; second < 200; ++second)
    by_time.frames[static_cast<std::size_t>(std::ceil(second * kNtscFps))].is_key = true;
  EXPECT_EQ(segment_starts(by_time, 1000).size(), 200U);
}

TEST(KeyFrames, ARefusalNamesThePlaceAndBothRemedies) {
  const std::string refusal = refusal_of(track_with(150, 25, 50));
  EXPECT_THAT(refusal, HasSubstr("at 1 s, where segment 1 begins"));
  EXPECT_THAT(refusal, HasSubstr("--segment-ms 2000"));
  EXPECT_THAT(refusal, HasSubstr("ffmpeg -i '/clips/it'\\''s.mp4' -an"));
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

}  // namespace
}  // namespace layercast
