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
  EXPECT_THAT(cutter.finish(), ElementsAre(gops[2]));
  EXPECT_EQ(complaints.text, "");
}

TEST_F(Cutting, BeginsAtAKeyFrame) {
  Clip tail = made_up_clip({});
  tail.units[0].is_key = false;
  const Clip whole = made_up_clip({.start = 3s});
  EXPECT_THAT(cutter.push(transport_stream_of({tail, whole})), IsEmpty());
  EXPECT_THAT(cutter.finish(), ElementsAre(whole));
  EXPECT_EQ(complaints.text, "");
}

TEST_F(Cutting, GoesOnAfterTheEncoderStartsAgain) {
  const Clip before = made_up_clip({.start = 100s, .pictures = 11});
  const Clip after = made_up_clip({});
  EXPECT_THAT(cutter.push(transport_stream_of({before})), IsEmpty());
  EXPECT_THAT(cutter.push(transport_stream_of({after})), ElementsAre(before));
  EXPECT_THAT(cutter.finish(), ElementsAre(after));
  EXPECT_FALSE(complaints.has_lasting);
}

TEST_F(Cutting, NamesTheCureForKeyFramesThatAreTooFarApart) {
  const Clip good = made_up_clip({.start = 4s});
  EXPECT_THAT(cutter.push(transport_stream_of({made_up_clip({.pictures = 50}), good})), IsEmpty());
  EXPECT_THAT(complaints.text, HasSubstr("-force_key_frames 'expr:gte(t,n_forced*1)'"));
  EXPECT_TRUE(complaints.has_lasting);
  EXPECT_THAT(cutter.finish(), ElementsAre(good));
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
