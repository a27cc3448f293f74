#include "live/send/filmed_segment.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "layercast/decoder.h"
#include "live/made_up_video.h"
#include "live/three_renditions.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

// The renditions have room for 10,000, 20,000 and 40,000 bytes.
class Filming : public testing::Test {
 protected:
  // At each chunk, the renditions hold so much of `guessed` as had been filmed `lag` before.
  FinishedSegment film(const RenditionClips& guessed, const RenditionClips& clips) {
    FilmedSegment filmed(encoder, 0);
    std::vector<TimedPacket> packets;
    while (const auto due = filmed.next_due()) {
      RenditionClips so_far = guessed;
      HeldGops held;
      for (std::optional<Clip>& clip : so_far) {
        held.emplace_back();
        if (!clip) continue;
        std::erase_if(clip->units, [&](const MediaUnit& unit) { return unit.dts + lag >= *due; });
        held.back().push_back(&*clip);
      }
      std::ranges::move(filmed.add(held), std::back_inserter(packets));
    }
    FinishedSegment finished = filmed.finish(clips);
    EXPECT_EQ(finished.packets_ahead, packets.size());
    EXPECT_GT(packets.size(), 200);
    std::ranges::copy(finished.sent.packets, std::back_inserter(packets));
    received.assign(clips.size(), std::nullopt);
    for (std::uint32_t index = 0; index < clips.size(); ++index) {
      PacketDecoder decoder(encoder.announcement());
      for (const TimedPacket& packet : packets) {
        if (packet.layer != index + 1) continue;
        for (const DecodedLayer& layer : decoder.receive(encoder.sign(packet.bytes)))
          received[index] = unpacked_clip(layer.bytes).value();
      }
    }
    return finished;
  }

  // A clip has about 15 times `most_bytes`.
  static RenditionClips clips_of(const std::vector<std::uint32_t>& most_bytes,
                                 std::uint64_t seed = 1) {
    RenditionClips clips;
    for (const std::uint32_t most : most_bytes)
      clips.emplace_back(made_up_clip({.most_bytes = most, .seed = seed}));
    return clips;
  }

  // It has 25 pictures and 5 units of sound.
  static Clip steady_clip(std::size_t picture_bytes, std::size_t sound_bytes) {
    Clip clip = made_up_clip({.start = {}});
    for (std::uint64_t seed = 0; MediaUnit & unit : clip.units)
      unit.bytes = random_bytes(unit.is_picture() ? picture_bytes : sound_bytes, ++seed);
    return clip;
  }

  static BroadcastPlan chunked_plan(std::uint32_t budget = 1200, std::uint32_t chunk_ms = 100) {
    LoadedScenario loaded =
        three_renditions({"video.chunk_ms=" + std::to_string(chunk_ms),
                          "video.layer_kbps=[80, 160, 320]", "budget=" + std::to_string(budget)});
    loaded.scenario.early_slots = budget / 4;
    return BroadcastPlan(std::make_shared<BroadcastPlan::State>(loaded));
  }

  PacketEncoder encoder{chunked_plan(), {1}};
  Duration lag{};
  RenditionClips received;
};

TEST_F(Filming, ClipsArriveAsTheyWereWhetherTheyFillTheirRoomOrNot) {
  for (const RenditionClips& clips : {clips_of({500, 1000, 2000}), clips_of({1, 30, 200})}) {
    EXPECT_EQ(film(clips, clips).cut, CutEnd());
    EXPECT_EQ(received, clips);
  }
}

// The lowest rendition has 5,000 bytes of pictures, and 2,500 of sound in two tracks.
TEST_F(Filming, SoundGoesAheadTooSoASteadyClipWithinItsRoomLosesNothing) {
  // So much FEC that all the source packets that may go early do.
  encoder = PacketEncoder(chunked_plan(2800), {1});
  Clip sounding = made_up_clip({.start = {}});
  sounding.tracks.push_back(kAac);
  for (std::uint32_t index = 0; MediaUnit & unit : sounding.units) {
    if (!unit.is_picture()) unit.track += index % 12 / 6;
    unit.bytes = random_bytes(unit.is_picture() ? 200 : 500, ++index);
  }
  // Only the lowest has sound until the gatherer gives it to all.
  RenditionClips guessed{sounding};
  RenditionClips clips{sounding};
  for (const std::size_t bytes : {500, 1300}) {
    Clip clip = made_up_clip({.start = {}, .has_sound = false});
    for (MediaUnit& unit : clip.units) unit.bytes = random_bytes(bytes, unit.pts.count());
    guessed.emplace_back(clip);
    clip.take_sound_of(sounding);
    clips.emplace_back(clip);
  }
  const FinishedSegment finished = film(guessed, clips);
  EXPECT_EQ(finished.cut, CutEnd());
  EXPECT_EQ(finished.too_large, LayerSet());
  EXPECT_TRUE(received == clips);
}

// A picture is whole only when the next begins, and that one may be late.
TEST_F(Filming, ASteadyClipThatAllButFillsItsRoomMayLagByTwoPictures) {
  lag = 60ms;
  const RenditionClips clips{steady_clip(300, 200), steady_clip(680, 200), steady_clip(1440, 200)};
  for (const std::uint32_t chunk_ms : {20, 100, 333}) {
    SCOPED_TRACE(chunk_ms);
    encoder = PacketEncoder(chunked_plan(2800, chunk_ms), {1});
    const FinishedSegment finished = film(clips, clips);
    EXPECT_GT(finished.bytes[2], 37'000);
    EXPECT_EQ(finished.too_large, LayerSet());
    EXPECT_TRUE(received == clips);
  }
}

TEST_F(Filming, AfterAStallTheLowestRenditionLosesSoundAndKeepsThePicturesThatWentAhead) {
  encoder = PacketEncoder(chunked_plan(2800), {1});
  lag = 500ms;
  const Clip clip = steady_clip(160, 800);
  const RenditionClips clips{clip, std::nullopt, std::nullopt};
  const FinishedSegment finished = film(clips, clips);
  EXPECT_TRUE(finished.cut.has_sound);
  EXPECT_EQ(finished.cut.pictures, 15);
  ASSERT_TRUE(received[0]);
  EXPECT_EQ(received[0]->picture_bytes(), 10 * 160);
  EXPECT_GT(received[0]->units.size(), 10);
  EXPECT_TRUE(std::ranges::all_of(received[0]->units, [&](const MediaUnit& unit) {
    return std::ranges::count(clip.units, unit) == 1;
  }));
}

TEST_F(Filming, AWrongGuessCostsOnlyRoom) {
  const RenditionClips clips = clips_of({200, 400, 2200});
  const FinishedSegment finished = film(clips_of({500, 1000, 2000}, 2), clips);
  EXPECT_THAT(received, ElementsAre(clips[0], clips[1], std::nullopt));
  EXPECT_EQ(finished.too_large, LayerSet(0b100));
}

TEST_F(Filming, ARenditionThatStopsIsNeverPlayedInPart) {
  const RenditionClips guessed = clips_of({500, 1000, 2000});
  const FinishedSegment finished = film(guessed, {guessed[0], std::nullopt, guessed[2]});
  EXPECT_THAT(received, ElementsAre(guessed[0], std::nullopt, guessed[2]));
  EXPECT_TRUE(finished.too_large.none());
}

TEST_F(Filming, OnlyTheLowestRenditionIsCutToFit) {
  RenditionClips clips = clips_of({1000, 2000, 2000});
  const FinishedSegment finished = film(clips, clips);
  EXPECT_GT(finished.bytes[0], 10'000);
  EXPECT_THAT(finished.cut.pictures, testing::AllOf(testing::Gt(0), testing::Lt(15)));
  std::erase_if(clips[0]->units, [&](const MediaUnit& unit) {
    return unit.is_picture() && unit.dts >= kPicture * (25 - finished.cut.pictures);
  });
  EXPECT_THAT(received, ElementsAre(clips[0], std::nullopt, clips[2]));
}

}  // namespace
}  // namespace layercast
