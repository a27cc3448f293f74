#include "live/receive/unpacker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "live/made_up_video.h"
#include "support/temporary_directory.h"
#include "video/ffmpeg.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

class Unpacking : public testing::Test {
 protected:
  std::vector<Clip> clips_of(StreamContent content, const std::vector<Bytes>& segments) {
    Loop loop;
    std::vector<Clip> clips;
    Unpacker unpacker(
        loop, content, 1s,
        [&](std::uint32_t /*segment*/, const Clip& clip, bool /*leads_in*/) {
          clips.push_back(clip);
        },
        complaints.complainer());
    for (const Bytes& bytes : segments) unpacker.add({.rendition = 1, .layers = {bytes}});
    EXPECT_TRUE(loop.run_until([&] { return unpacker.is_idle(); }, 5min));
    return clips;
  }

  // A second of video. Nothing if there is no FFmpeg.
  static std::optional<Bytes> encoded(const std::string& codec, const char* name,
                                      const std::string& seconds = "1") {
    const TemporaryDirectory directory;
    try {
      run_ffmpeg(name, {"-f", "lavfi", "-i", "testsrc2=64x64:rate=5:duration=" + seconds, "-c:v",
                        codec, "-g", "3", ffmpeg_url(directory / name)});
    } catch (const MachineFailure&) {
      return std::nullopt;
    }
    const std::string text = read_file(directory / name);
    return Bytes(text.begin(), text.end());
  }

  Complaints complaints;
};

TEST_F(Unpacking, GivesLiveClipsAndNothingOfMadeUpBytes) {
  const Clip clip = made_up_clip({});
  EXPECT_THAT(clips_of(StreamContent::kBytes, {packed_clip(clip)}), testing::IsEmpty());
  EXPECT_EQ(complaints.text, "");
  EXPECT_THAT(clips_of(StreamContent::kClips, {{9}, packed_clip(clip)}),
              testing::ElementsAre(clip));
  EXPECT_THAT(complaints.text, testing::HasSubstr("not the video"));
}

TEST_F(Unpacking, MakesH264OfAnyImportedVideoAndGoesOnPastABadPiece) {
  for (const auto& [content, codec, name] :
       {std::tuple(StreamContent::kFiles, "libx264", "piece.mp4"),
        std::tuple(StreamContent::kFiles, "libvpx-vp9", "piece.mkv"),
        std::tuple(StreamContent::kAv1Layers, "libaom-av1", "piece.obu")}) {
    const std::optional<Bytes> piece = encoded(codec, name);
    if (!piece) GTEST_SKIP() << "needs the package ffmpeg";
    complaints = {};
    const std::vector<Clip> clips = clips_of(content, {random_bytes(500, 1), *piece});
    EXPECT_THAT(complaints.text, testing::HasSubstr("cannot be played"));
    ASSERT_EQ(clips.size(), 1) << codec << complaints.text;
    EXPECT_THAT(clips[0].tracks, testing::ElementsAre(kH264));
    EXPECT_EQ(clips[0].units.size(), 5) << codec;
    EXPECT_EQ(clips[0].length, 1s) << codec;
  }
}

TEST_F(Unpacking, TheLastPictureOfAnImportedSegmentStandsUntilItsEnd) {
  const std::optional<Bytes> still = encoded("libx264", "piece.mkv", "0.4");
  if (!still) GTEST_SKIP() << "needs the package ffmpeg";
  const Bytes late = encoded("libx264", "piece.mkv", "1.6").value();
  std::vector<MediaTime> lengths;
  for (const Clip& clip : clips_of(StreamContent::kFiles, {*still, late, *still, *still}))
    lengths.push_back(clip.length);
  EXPECT_THAT(lengths, testing::ElementsAre(1s, 1600ms, 400ms, 1s));
}

}  // namespace
}  // namespace layercast
