// Renditions and several streams, through the public API.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "core/api/small_broadcast.h"

namespace layercast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The stream "main" has the layers 1 and 2, and "goal" has the renditions 3 to 5.
BroadcastPlan two_streams() {
  const TemporaryDirectory directory;
  write_file(directory / "two.toml", R"(
    packet_bytes = 100
    budget = 160
    spread_ms = 0
    [[stream]]
    name = "main"
    layer_kbps = [5, 15]
    [[stream]]
    name = "goal"
    layer_kbps = [4, 8, 16]
    renditions = true
    [[group]]
    name = "near"
    phones = 10
    watches = { main = 0.5, goal = 0.5 }
    target_layer = { main = 2, goal = 3 }
    loss = 0.05
    [[group]]
    name = "middle"
    phones = 10
    watches = "goal"
    target_layer = 2
    loss = 0.1
    [[group]]
    name = "far"
    phones = 10
    watches = "goal"
    target_layer = 1
    loss = 0.2
  )");
  return BroadcastPlan(directory / "two.toml");
}

class LibraryStreams : public testing::Test {
 protected:
  LibraryStreams() {
    for (const std::uint32_t size : plan.layer_bytes(0))
      layers.push_back(random_bytes(size, layers.size()));
    sent = encoder.encode_segment(0, layers);
  }

  std::vector<Bytes> datagrams_of(std::initializer_list<std::uint32_t> wanted) const {
    std::vector<Bytes> datagrams;
    for (const std::uint32_t layer : wanted) {
      for (const TimedPacket& packet : sent.packets) {
        if (packet.layer == layer) datagrams.push_back(packet.bytes);
      }
    }
    return datagrams;
  }
  DecodedLayer rendition(std::uint32_t number) const { return {0, number, 3, layers[1 + number]}; }

  BroadcastPlan plan = two_streams();
  PacketEncoder encoder{plan, {1}};
  std::vector<Bytes> layers;
  SentSegment sent;
};

TEST_F(LibraryStreams, AreAnnounced) {
  EXPECT_THAT(encoder.announcement().streams,
              ElementsAre(StreamLayout{"main", 2, false}, StreamLayout{"goal", 3, true}));
  EXPECT_THAT(sent.is_sent, ElementsAre(true, true, true, true, true));
}

TEST_F(LibraryStreams, ADecoderUsesOnlyItsOwn) {
  PacketDecoder decoder(encoder.announcement(), 0);
  EXPECT_THAT(receive_all(decoder, datagrams_of({3, 4, 5})), IsEmpty());
  EXPECT_EQ(decoder.counts().used, 0);
  EXPECT_THAT(receive_all(decoder, datagrams_of({2, 1})),
              ElementsAre(DecodedLayer{0, 1, 2, layers[0]}, DecodedLayer{0, 2, 2, layers[1]}));
}

TEST_F(LibraryStreams, ARenditionNeedsNoneBelowItAndEndsTheNeedForThem) {
  PacketDecoder decoder(encoder.announcement(), 1);
  EXPECT_THAT(receive_all(decoder, datagrams_of({4})), ElementsAre(rendition(2)));
  const std::uint64_t used = decoder.counts().used;
  EXPECT_THAT(receive_all(decoder, datagrams_of({3})), IsEmpty());
  EXPECT_EQ(decoder.counts().used, used);
  EXPECT_THAT(receive_all(decoder, datagrams_of({5})), ElementsAre(rendition(3)));
}

TEST_F(LibraryStreams, RenditionsRiseToTheBestInAnyOrderOfPackets) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    std::vector<Bytes> datagrams = datagrams_of({1, 2, 3, 4, 5});
    std::ranges::shuffle(datagrams, std::mt19937(seed));
    PacketDecoder decoder(encoder.announcement(), 1);
    std::uint32_t best = 0;
    for (const DecodedLayer& layer : receive_all(decoder, datagrams)) {
      EXPECT_GT(layer.layer, best);
      EXPECT_EQ(layer, rendition(layer.layer));
      best = layer.layer;
    }
    EXPECT_EQ(best, 3);
  }
}

TEST_F(LibraryStreams, AnEmptyRenditionIsNoPicture) {
  for (std::uint32_t empty = 1; empty <= 3; ++empty) {
    std::vector<Bytes> fewer = layers;
    fewer[1 + empty].clear();
    sent = encoder.encode_segment(0, fewer);
    EXPECT_THAT(sent.is_sent, ElementsAre(true, true, empty != 1, empty != 2, empty != 3));
    PacketDecoder decoder(encoder.announcement(), 1);
    EXPECT_THAT(receive_all(decoder, datagrams_of({1, 2, 3, 4, 5})),
                ElementsAre(rendition(empty == 1 ? 2 : 1), rendition(empty == 3 ? 2 : 3)));
  }
}

TEST_F(LibraryStreams, AnotherStreamsPacketGivesAnEmptyOne) {
  layers[0].clear();
  layers[1].clear();
  sent = encoder.encode_segment(0, layers);
  PacketDecoder decoder(encoder.announcement(), 0);
  EXPECT_THAT(decoder.receive(datagrams_of({4}).front()),
              ElementsAre(DecodedLayer{0, 1, 2, {}}, DecodedLayer{0, 2, 2, {}}));
}

TEST_F(LibraryStreams, AWrongAnnouncementIsRefusedOrGivesNothing) {
  Announcement wrong = encoder.announcement();
  EXPECT_THROW(PacketDecoder(wrong, 2), std::invalid_argument);
  wrong.streams[1].layers = 15;
  EXPECT_THROW(PacketDecoder(wrong, 0), std::invalid_argument);
  wrong.streams[1].layers = 14;
  PacketDecoder decoder(wrong, 1);
  EXPECT_THAT(receive_all(decoder, datagrams_of({3, 4, 5})), IsEmpty());
}

TEST_F(LibraryStreams, ADecoderSaysWhatItHeardAndWhetherThatIsSigned) {
  PacketDecoder decoder(encoder.announcement(), 1);
  const Bytes datagram = datagrams_of({5}).front();
  const auto slot = static_cast<std::uint32_t>(
      std::ranges::find(sent.packets, datagram, &TimedPacket::bytes) - sent.packets.begin());
  const std::uint32_t phase = slot * 1024 / 160;
  decoder.receive(datagram);
  EXPECT_EQ(decoder.last_heard(), (HeardPacket{0, phase, true}));
  decoder.receive(datagram);
  EXPECT_EQ(decoder.last_heard(), (HeardPacket{0, phase, false}));
  decoder.receive({});
  EXPECT_EQ(decoder.last_heard(), std::nullopt);
}

}  // namespace
}  // namespace layercast
