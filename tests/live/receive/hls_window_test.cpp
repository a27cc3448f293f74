#include "live/receive/hls_window.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "live/made_up_video.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

TEST(HlsPlaylist, JoinsShortClipsAndRunsOnThroughGapsAndOtherTracks) {
  HlsWindow window;
  EXPECT_EQ(window.playlist(), std::nullopt);
  window.add(69, made_up_clip({.start = 2s, .pictures = 5}));
  window.add(70, made_up_clip({.start = 2200ms, .pictures = 20}));
  window.add(73, made_up_clip({.start = 5s, .pictures = 24}));
  window.add(74, made_up_clip({.start = 9s, .has_sound = false}));
  EXPECT_FALSE(window.has_enough_to_start());
  EXPECT_EQ(window.playlist(), R"(#EXTM3U
#EXT-X-VERSION:3
#EXT-X-TARGETDURATION:1
#EXT-X-MEDIA-SEQUENCE:69
#EXT-X-DISCONTINUITY-SEQUENCE:0
#EXTINF:1.000000,
69.ts
#EXTINF:0.960000,
70.ts
#EXT-X-DISCONTINUITY
#EXTINF:1.000000,
71.ts
)");
  const std::string second = window.media("70.ts").value_or("");
  EXPECT_THAT(only<KeyFrameStart>(Demuxer().push(as_bytes(second))),
              testing::ElementsAre(KeyFrameStart{{3s, 3s}}));
}

TEST(HlsPlaylist, KeepsItsTargetDuration) {
  HlsWindow window(1500ms);
  for (const int pictures : {37, 38, 20, 37}) {
    window.add(0, made_up_clip({.pictures = pictures}));
    EXPECT_THAT(window.playlist().value_or(""), HasSubstr("TARGETDURATION:2\n"));
  }
}

TEST(HlsPlaylist, HoldsTwiceWhatItListsAndNoMore) {
  HlsWindow window;
  for (std::uint32_t segment = 0; segment < 100; ++segment)
    window.add(segment, made_up_clip({.most_bytes = 10, .has_sound = segment > 0}));
  EXPECT_TRUE(window.has_enough_to_start());
  EXPECT_THAT(window.playlist().value_or(""),
              HasSubstr("SEQUENCE:88\n#EXT-X-DISCONTINUITY-SEQUENCE:1\n#EXTINF:1.000000,\n88.ts"));
  EXPECT_NE(window.media("76.ts"), std::nullopt);
  for (const char* name : {"75.ts", "100.ts", "076.ts", "", "../76.ts"})
    EXPECT_EQ(window.media(name), std::nullopt) << name;
}

}  // namespace
}  // namespace layercast
