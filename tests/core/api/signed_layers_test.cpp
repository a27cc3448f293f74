// `coding.sign = "layer"`.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <malloc.h>

#include <numeric>
#include <random>

#include "core/api/small_broadcast.h"
#include "support/signed_segment.h"

namespace layercast {
namespace {

using testing::IsEmpty;

template <typename Change>
std::vector<Bytes> with_headers(std::vector<Bytes> datagrams, Change change) {
  for (Bytes& datagram : datagrams) {
    PacketHeader header = parse_header(datagram).value();
    change(header);
    write_header(header, datagram);
  }
  return datagrams;
}

TEST(SignedLayers, HaveTheSamePacketsWithAShareInPlaceOfEachSignature) {
  const SmallBroadcast usual(small_plan(), 2);
  const SmallBroadcast lean(small_plan({"coding.sign=layer"}), 2);
  ASSERT_EQ(lean.datagrams.size(), usual.datagrams.size());
  for (std::size_t i = 0; i < lean.datagrams.size(); ++i) {
    const ByteView packet = packet_in(usual.datagrams[i]);
    const std::uint32_t sources = parse_header(packet).value().source_packets;
    ASSERT_EQ(usual.datagrams[i].size(), datagram_bytes(100, sources, Signing::kPacket));
    ASSERT_EQ(lean.datagrams[i].size(), packet.size() + divide_up(64, sources));
    ASSERT_TRUE(std::equal(packet.begin(), packet.end(), lean.datagrams[i].begin()));
  }
}

TEST(SignedLayers, AFloodIsForgottenBeforeItFillsTheMemory) {
  const SignedSegment lean(MadeUpSegment({{1, 4}}, 60), Signing::kLayer);
  PacketDecoder decoder(lean.announcement());
  Bytes datagram = lean.datagrams.front();
  datagram.resize(60'000);
  PacketHeader header = parse_header(datagram).value();
  header.source_packets = 10'000;
  for (const std::uint32_t packets : {5000, 1}) {
    for (std::uint32_t index = 0; index < packets; ++index) {
      header.role = {PacketKind::kSource, index};
      write_header(header, datagram);
      decoder.receive(datagram);
    }
  }
  EXPECT_EQ(decoder.counts().used, 5001);  // The first was new again.
}

TEST(SignedLayers, ComeWithTheSamePacketAsIfEachWereSigned) {
  for (const LayerCode& code : kEveryKindOfCode) {
    const MadeUpSegment segment({{1, 4}, {}, {2400, 96, code}}, 60);
    const SignedSegment usual(segment);
    const SignedSegment lean(segment, Signing::kLayer);
    std::vector<std::size_t> order(usual.datagrams.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, std::mt19937(1));
    PacketDecoder of_usual(usual.announcement());
    PacketDecoder of_lean(lean.announcement());
    std::size_t given = 0;
    for (const std::size_t i : order) {
      const std::vector<DecodedLayer> layers = of_lean.receive(lean.datagrams[i]);
      ASSERT_EQ(layers, of_usual.receive(usual.datagrams[i]));
      given += layers.size();
    }
    EXPECT_EQ(given, 3);
  }
}

TEST(SignedLayers, APlainCodeKnowsWhatItSent) {
  const SmallBroadcast broadcast(small_plan({"coding.sign=layer", "coding.scheme=plain"}), 2);
  PacketDecoder decoder(broadcast.encoder.announcement());
  EXPECT_EQ(receive_all(decoder, broadcast.datagrams), broadcast.sent);
}

TEST(SignedLayers, AStrangerWithTrueChecksumsPassesNothingOff) {
  const SignedSegment real(MadeUpSegment({{0, 1}, {300, 4}}, 100), Signing::kLayer);
  MadeUpSegment forged = real.segment;
  forged.layers[1] = random_bytes(300, 7);
  forged.plan.contents = contents_of(forged.plan, forged.layers);
  for (const std::vector<Bytes>& signatures :
       {PacketSigner({99}).signatures_of_layers(real.announcement(), forged.plan, forged.layers),
        real.signer.signatures_of_layers(real.announcement(), real.segment.plan,
                                         real.segment.layers)}) {
    const EncodedSegment encoded(forged.plan, forged.layers, signatures);
    PacketDecoder decoder(real.announcement());
    for (std::uint32_t slot = 0; slot < 5; ++slot)
      EXPECT_THAT(decoder.receive(without_label(encoded.packet(slot))), IsEmpty());
  }
}

TEST(SignedLayers, AStrangerCannotCallALayerEmptyNorAddOne) {
  const SignedSegment real(MadeUpSegment({{300, 3}, {100, 1}}, 100), Signing::kLayer);
  const std::vector<Bytes> base(real.datagrams.begin(), real.datagrams.begin() + 3);
  for (const auto& forged :
       {with_headers(base, [](PacketHeader& header) { header.layering.empty = 0b10; }),
        with_headers(base, [](PacketHeader& header) { ++header.layering.layers; }),
        with_headers({real.datagrams[3]},
                     [](PacketHeader& header) { header.layering.empty = 1; })}) {
    PacketDecoder decoder(real.announcement());
    EXPECT_THAT(receive_all(decoder, forged), IsEmpty());
  }
}

TEST(SignedLayers, AnEmptyBaseComesWithTheLayerAboveIt) {
  const SignedSegment sent(MadeUpSegment({{0, 1}, {200, 2}}, 100), Signing::kLayer);
  PacketDecoder decoder(sent.announcement());
  EXPECT_THAT(receive_all(decoder, std::span(sent.datagrams).first(2)), IsEmpty());
  EXPECT_EQ(decoder.receive(sent.datagrams[2]), sent.decoded_layers());
}

TEST(SignedLayers, StrayDatagramsNeitherMoveTheWindowNorPileUp) {
  const SmallBroadcast broadcast(small_plan({"coding.sign=layer"}), 6);
  PacketDecoder decoder(broadcast.encoder.announcement());
  std::uint32_t segment = 1000;
  const auto heap_after_strays = [&](int count) {
    for (; count > 0; --count) {
      decoder.receive(with_headers({broadcast.datagrams[0]},
                                   [&](PacketHeader& header) { header.segment = ++segment; })[0]);
    }
    return mallinfo2().uordblks;
  };
  const std::size_t early = heap_after_strays(10);
  EXPECT_LT(heap_after_strays(1000), early + 20'000);
  EXPECT_EQ(receive_all(decoder, broadcast.datagrams), broadcast.sent);
  EXPECT_THAT(receive_all(decoder, broadcast.datagrams), IsEmpty());
}

}  // namespace
}  // namespace layercast
