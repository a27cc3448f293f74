#include "live/send/cutter.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "live/made_up_video.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Cutting : public testing::Test {
 protected:
  Complaints complaints;
  Cutter cutter{"the input", 1s, complaints.complainer()};
};

TEST_F(Cutting, GivesEachGopWithItsSound) {
  const MediaTime start = kTimestampCycle - 1200ms;
  const std::vector<Clip> gops{made_up_clip({.start = start}),
                               made_up_clip({.start = start + 1s, .pictures = 7}),
                               made_up_clip({.start = start + 1280ms})};
  EXPECT_THAT(cutter.push(transport_stream_of(gops)), ElementsAre(gops[0], gops[1]));
  EXPECT_FALSE(cutter.has_broken_off());
  EXPECT_THAT(cutter.finish(), ElementsAre(gops[2]));
  EXPECT_EQ(complaints.text, "");
}

TEST_F(Cutting, BeginsAtAKeyFrame) {
  Clip tail = made_up_clip({});
  tail.units[0].bytes = made_up_picture(false, {1});
  const Clip whole = made_up_clip({.start = 3s});
  EXPECT_THAT(cutter.push(transport_stream_of({tail, whole})), IsEmpty());
  EXPECT_THAT(cutter.finish(), ElementsAre(whole));
  EXPECT_EQ(complaints.left_out, tail.count());
  EXPECT_FALSE(complaints.has_lasting);
}

TEST_F(Cutting, GoesOnAfterTheEncoderStartsAgain) {
  const Clip before = made_up_clip({.start = 100s, .pictures = 11});
  const Clip after = made_up_clip({});
  EXPECT_THAT(cutter.push(transport_stream_of({before})), IsEmpty());
  EXPECT_THAT(cutter.push(transport_stream_of({after})), ElementsAre(before));
  EXPECT_TRUE(cutter.has_broken_off());
  EXPECT_THAT(cutter.finish(), ElementsAre(after));
  EXPECT_FALSE(complaints.has_lasting);
}

TEST_F(Cutting, LeavesOutAPictureInWhichItsInputBrokeOff) {
  Clip gop = made_up_clip({.pictures = 5, .has_sound = false});
  gop.units.back().bytes = made_up_picture(false, random_bytes(100'000, 1));
  const Bytes stream = transport_stream_of({gop});
  cutter.push(ByteView(stream).first(stream.size() / 2));
  EXPECT_EQ(cutter.abandon().at(0).count().pictures, 4);
  EXPECT_EQ(complaints.left_out, (UnitCount{1, 0}));
}

TEST_F(Cutting, NamesTheCureForKeyFramesThatAreTooFarApart) {
  const Clip good = made_up_clip({.start = 4s});
  EXPECT_THAT(cutter.push(transport_stream_of({made_up_clip({.pictures = 50}), good})), IsEmpty());
  EXPECT_THAT(
      complaints.text,
      HasSubstr("-force_key_frames 'expr:gte(t+0.0001,n_forced*1)' -flags +cgop -forced-idr 1"));
  EXPECT_TRUE(complaints.has_lasting);
  EXPECT_THAT(cutter.finish(), ElementsAre(good));
}

TEST_F(Cutting, LeavesOutTheSoundOfAPauseInThePictures) {
  Clip paused = made_up_clip({.pictures = 100});
  std::erase_if(paused.units,
                [](const MediaUnit& unit) { return unit.is_picture() && unit.pts >= 200ms; });
  EXPECT_THAT(cutter.push(transport_stream_of({paused, made_up_clip({.start = 6s})})),
              ElementsAre(made_up_clip({.pictures = 5})));
}

TEST_F(Cutting, APictureThatStandsAloneLastsASegment) {
  Clip still = made_up_clip({.pictures = 1});
  still.length = 2s;
  const std::vector<Clip> gops = cutter.push(transport_stream_of({still, still}));
  ASSERT_EQ(gops.size(), 1);
  EXPECT_EQ(gops[0].length, 1s);
}

TEST_F(Cutting, NamesTheCureForOpenGops) {
  Clip open = made_up_clip({.reordering = 200ms});
  open.tracks[0].type = 0x02;
  for (MediaUnit& unit : open.units) unit.bytes = {0, 0, 1, 0, 0, 0x18, 1};
  open.units[0].bytes = {0, 0, 1, 0xb3, 1, 1, 1, 0, 0, 1, 0, 0, 0x08, 1};
  open.units[2].pts = -kPicture;
  EXPECT_THAT(cutter.push(transport_stream_of({open})), IsEmpty());
  EXPECT_THAT(complaints.text, HasSubstr("-flags +cgop -sc_threshold"));
  EXPECT_FALSE(complaints.has_lasting);
}

TEST_F(Cutting, NamesAnotherFormat) {
  EXPECT_THAT(cutter.push(random_bytes(40'000, 1)), IsEmpty());
  EXPECT_THAT(complaints.text, HasSubstr("the input is not MPEG-TS"));
}

TEST_F(Cutting, NamesAProgramWithoutPictures) {
  Clip sound = made_up_clip({});
  sound.tracks[0] = kAac;
  EXPECT_THAT(cutter.push(transport_stream_of({sound})), IsEmpty());
  EXPECT_THAT(complaints.text, HasSubstr("has no video"));
}

}  // namespace
}  // namespace layercast
