// tests/cli/test_live.py holds both directions against FFmpeg.
#include "live/media/transport_stream.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "live/made_up_video.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

std::vector<MediaUnit> with_timestamps(const std::vector<Clip>& clips) {
  std::vector<MediaUnit> units;
  for (const Clip& clip : clips) {
    for (MediaUnit unit : clip.units) {
      unit.pts = as_timestamp(clip.start + unit.pts);
      unit.dts = as_timestamp(clip.start + unit.dts);
      units.push_back(std::move(unit));
    }
  }
  return units;
}

std::vector<MediaTime> key_times_of(const std::vector<Clip>& clips) {
  std::vector<MediaTime> times;
  for (const KeyFrameStart& key : only<KeyFrameStart>(Demuxer().push(transport_stream_of(clips))))
    times.push_back(key.pts);
  return times;
}

TEST(TransportStream, HasTheCrcOfMpeg) { EXPECT_EQ(ts::crc_of(as_bytes("123456789")), 0x0376e6e7); }

TEST(TransportStream, GivesBackEveryUnitHoweverItIsCutIntoPieces) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    // The timestamps start again within the second clip.
    const MediaTime start = kTimestampCycle - 1500ms;
    const std::vector<Clip> clips{
        made_up_clip({.start = start, .reordering = 80ms, .seed = seed}),
        made_up_clip({.start = start + 1s, .reordering = 80ms, .seed = seed})};
    const Bytes stream = transport_stream_of(clips);
    Random random(Stream::kShuffle, {seed});
    Demuxer demuxer;
    std::vector<Demuxed> found;
    for (ByteView rest = stream; !rest.empty();) {
      const std::size_t size = std::min<std::size_t>(1 + random.below(500), rest.size());
      for (Demuxed& item : demuxer.push(rest.first(size))) found.push_back(std::move(item));
      rest = rest.subspan(size);
    }
    EXPECT_EQ(only<MediaUnit>(found), with_timestamps(clips));
    EXPECT_THAT(only<std::vector<MediaTrack>>(found), ElementsAre(clips[0].tracks));
    EXPECT_EQ(demuxer.holes() + demuxer.stray_bytes(), 0);
  }
}

TEST(TransportStream, TellsOfAKeyFrameWithItsFirstPacket) {
  Clip clip = made_up_clip({.pictures = 1, .has_sound = false});
  clip.units[0].bytes = made_up_picture(true, random_bytes(100'000, 1));
  const Bytes stream = transport_stream_of({clip});
  Demuxer demuxer;
  EXPECT_THAT(only<KeyFrameStart>(demuxer.push(ByteView(stream).first(3 * ts::kPacketBytes))),
              ElementsAre(KeyFrameStart{{2s, 2s}}));
  EXPECT_TRUE(demuxer.push(ByteView(stream).subspan(3 * ts::kPacketBytes)).empty());
  EXPECT_EQ(only<MediaUnit>(demuxer.finish()), with_timestamps({clip}));
}

TEST(TransportStream, HoldsTheLargestTable) {
  Clip clip = made_up_clip({});
  clip.tracks.resize(kMaxTracks, kAac);
  for (MediaTrack& track : clip.tracks) track.descriptors = random_bytes(kMaxDescriptorBytes, 1);
  EXPECT_THAT(only<std::vector<MediaTrack>>(Demuxer().push(transport_stream_of({clip}))),
              ElementsAre(clip.tracks));
}

TEST(TransportStream, KeepsTheRegistrationOfAPrivateTrack) {
  Clip clip = made_up_clip({});
  clip.tracks[1] = {.type = 0x80, .registration = 0x48444d56};
  EXPECT_EQ(unpacked_clip(packed_clip(clip)), clip);
  const Bytes stream = transport_stream_of({clip});
  EXPECT_NE(as_text(stream).find("\xf0\x06\x05\x04HDMV"), std::string_view::npos);
  EXPECT_THAT(only<std::vector<MediaTrack>>(Demuxer().push(stream)), ElementsAre(clip.tracks));
}

TEST(TransportStream, ALostPacketCostsOneUnitAndARepeatedOneNothing) {
  const Clip clip = made_up_clip({});
  const Bytes stream = transport_stream_of({clip});
  const std::vector<MediaUnit> all = with_timestamps({clip});
  for (std::size_t at = 2 * ts::kPacketBytes; at < stream.size(); at += ts::kPacketBytes) {
    for (const bool is_lost : {true, false}) {
      Bytes changed(stream.data(), stream.data() + at + (is_lost ? 0 : ts::kPacketBytes));
      changed.insert(changed.end(), stream.data() + at + (is_lost ? ts::kPacketBytes : 0),
                     stream.data() + stream.size());
      const std::vector<MediaUnit> units = only<MediaUnit>(Demuxer().push(changed));
      EXPECT_EQ(units.size(), all.size() - (is_lost ? 1 : 0));
      for (const MediaUnit& unit : units) EXPECT_EQ(std::ranges::count(all, unit), 1);
    }
  }
}

TEST(TransportStream, FindsItsStepAfterNoise) {
  const Clip clip = made_up_clip({});
  Bytes stream = random_bytes(1001, 3);
  for (const std::uint8_t byte : transport_stream_of({clip})) stream.push_back(byte);
  EXPECT_EQ(only<MediaUnit>(Demuxer().push(stream)), with_timestamps({clip}));
}

TEST(TransportStream, ClosesAGapAndMendsAnotherClock) {
  const auto at = [](MediaTime start) { return made_up_clip({.start = start}); };
  EXPECT_THAT(key_times_of({at(5s), at(6s), at(9s)}), ElementsAre(5s, 6s, 7s));
  EXPECT_THAT(key_times_of({at(5s), at(6s), at(1s), at(2s)}), ElementsAre(5s, 6s, 7s, 8s));
  EXPECT_THAT(key_times_of({at(5s), at(1h), at(1h + 1s)}), ElementsAre(5s, 6s, 7s));
}

TEST(TransportStream, TimeNeverGoesBackAtAChangeOfRendition) {
  Clip second = made_up_clip({.start = 3s, .reordering = 80ms});
  second.units[1].pts = second.units[1].dts = -200ms;  // The first clip had that sound.
  std::array<MediaTime, 2> last{};
  std::size_t pictures = 0;
  for (const MediaUnit& unit :
       only<MediaUnit>(Demuxer().push(transport_stream_of({made_up_clip({}), second})))) {
    EXPECT_GT(unit.dts, std::exchange(last.at(unit.track), unit.dts));
    if (unit.is_picture()) {
      EXPECT_EQ(unit.pts, 2s + kPicture * pictures++);
    }
  }
  EXPECT_EQ(pictures, 50);
}

TEST(TransportStream, TellsHowMuchOfAClipALiveEncoderWouldHaveWritten) {
  const MuxedClip muxed = Muxer().write(made_up_clip({.has_sound = false, .reordering = 80ms}));
  const auto pictures_by = [&](MediaTime elapsed) {
    return only<MediaUnit>(Demuxer().push(ByteView(muxed.bytes).first(muxed.bytes_due(elapsed))))
        .size();
  };
  EXPECT_EQ(pictures_by(0ms), 1);
  EXPECT_EQ(pictures_by(399ms), 10);
  EXPECT_EQ(pictures_by(400ms), 11);
  EXPECT_EQ(muxed.bytes_due(960ms), muxed.bytes.size());
}

TEST(PackedClip, ComesBackWholeOrNotAtAll) {
  const Clip clip = made_up_clip({.pictures = 6, .most_bytes = 20, .reordering = 80ms});
  Bytes packed = packed_clip(clip);
  for (std::size_t size = 0; size < packed.size(); ++size)
    EXPECT_EQ(unpacked_clip(ByteView(packed).first(size)), std::nullopt);
  packed.resize(packed.size() + 100);
  EXPECT_EQ(unpacked_clip(packed), clip);
}

}  // namespace
}  // namespace layercast
