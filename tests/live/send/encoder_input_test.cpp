#include "live/send/encoder_input.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <array>

#include "live/made_up_video.h"
#include "live/media/transport_stream.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

class PipedEncoder : public testing::Test {
 protected:
  // Sets `writing` to the pipe's other end.
  static OpenInput open_pipe(Descriptor& writing) {
    std::array<int, 2> ends{};
    EXPECT_EQ(pipe2(ends.data(), O_CLOEXEC), 0);
    writing = Descriptor(ends[1]);
    return {"the pipe", Descriptor(ends[0])};
  }

  void put(ByteView bytes) const {
    ASSERT_EQ(write(encoder.get(), bytes.data(), bytes.size()), std::ssize(bytes));
  }

  void give(ByteView bytes) {
    put(bytes);
    const int before = news;
    input.read_on();
    ASSERT_TRUE(loop.run_until([&] { return news > before; }, 1min));
  }

  void take(InputNews its) {
    ++news;
    for (Clip& gop : its.gops) gops.push_back(std::move(gop));
  }

  Loop loop;
  Complaints complaints;
  std::vector<Clip> gops;
  int news = 0;
  Descriptor encoder;
  OpenInput opened = open_pipe(encoder);
  EncoderInput input{loop, opened, 1s, complaints.complainer(),
                     [this](InputNews its) { take(std::move(its)); }};
};

TEST_F(PipedEncoder, LosesNothingWhereverItStalls) {
  const Clip gop = made_up_clip({.has_sound = false});
  const Clip next = made_up_clip({.start = 3s, .has_sound = false});
  const Bytes stream = transport_stream_of({gop, next});
  // The first picture of all is taken to last a segment, so a stall after it ends its GOP.
  const std::size_t first = Muxer().write(gop).units[2].byte;
  give(ByteView(stream).first(first));
  for (std::size_t at = first; at < stream.size(); at += ts::kPacketBytes) {
    input.look(BootClock::now() + 1h);
    give(ByteView(stream).subspan(at, ts::kPacketBytes));
  }
  EXPECT_THAT(gops, ElementsAre(gop));
  input.look(BootClock::now() + 1h);
  EXPECT_THAT(gops, ElementsAre(gop, next));
  EXPECT_EQ(complaints.text, "");
}

TEST_F(PipedEncoder, HoldsAGopThatIsShortOfItsSegment) {
  give(transport_stream_of({made_up_clip({.pictures = 24})}));
  input.look(BootClock::now() + 1h);
  EXPECT_THAT(gops, IsEmpty());
}

TEST_F(PipedEncoder, HasStalledThoughItsMultiplexerPadsOn) {
  const Clip gop = made_up_clip({});
  give(transport_stream_of({gop}));
  Bytes null_packet{ts::kSyncByte, 0x1f, 0xff, ts::kHasPayload};
  null_packet.resize(ts::kPacketBytes, ts::kStuffing);
  put(null_packet);
  const Instant later = BootClock::now() + 1h;
  input.look(later);
  input.look(later);
  EXPECT_THAT(gops, ElementsAre(gop));
}

}  // namespace
}  // namespace layercast
