#include "layercast/decoder.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <malloc.h>
#include <sodium.h>

#include <random>

#include "core/api/signature.h"
#include "core/api/small_broadcast.h"
#include "support/signed_segment.h"
#include "support/textbook_rank.h"

namespace layercast {
namespace {

using testing::ElementsAreArray;
using testing::IsEmpty;

std::vector<Bytes> shuffled(std::vector<Bytes> datagrams, unsigned seed) {
  std::ranges::shuffle(datagrams, std::mt19937(seed));
  return datagrams;
}

// Keeps each segment's layers in the order in which they came.
std::vector<DecodedLayer> by_segment(std::vector<DecodedLayer> layers) {
  std::ranges::stable_sort(layers, {}, &DecodedLayer::segment);
  return layers;
}

// As a stranger would who has read this source: all is right but the key.
std::vector<Bytes> forgeries_of(const SmallBroadcast& real, std::uint32_t segments_ahead) {
  std::vector<Bytes> forgeries;
  for (const Bytes& datagram : real.datagrams) {
    Bytes packet(packet_in(datagram).begin(), packet_in(datagram).end());
    PacketHeader header = parse_header(packet).value();
    header.segment += segments_ahead;
    write_header(header, packet);
    forgeries.push_back(PacketSigner({99}).datagram_of(real.encoder.announcement(), packet));
  }
  return forgeries;
}

TEST(PacketDecoder, GivesEachLayerOnceAndInOrderFromLostRepeatedAndShuffledPackets) {
  const SmallBroadcast broadcast(small_plan(), 4);
  for (unsigned seed = 0; seed < 5; ++seed) {
    std::vector<Bytes> heard = shuffled(broadcast.datagrams, seed);
    heard.resize(heard.size() * 95 / 100);
    const std::vector<Bytes> again = heard;
    heard.insert(heard.end(), again.begin(), again.end());

    PacketDecoder decoder(broadcast.encoder.announcement());
    EXPECT_EQ(by_segment(receive_all(decoder, shuffled(heard, seed))), broadcast.sent);
    EXPECT_EQ(decoder.counts().used + decoder.counts().unneeded, heard.size());
  }
}

TEST(PacketDecoder, ALateJoinerHasEverySegmentThatItHeardEnoughOf) {
  const SmallBroadcast broadcast(small_plan(), 3);
  PacketDecoder decoder(broadcast.encoder.announcement());
  const std::size_t per_segment = broadcast.datagrams.size() / 3;
  EXPECT_THAT(receive_all(decoder, std::span(broadcast.datagrams).last(per_segment + 4)),
              ElementsAreArray(std::span(broadcast.sent).last(3)));
}

TEST(PacketDecoder, WithholdsALayerUntilThoseBelowAreWhole) {
  const SignedSegment sent({{300, 3}, {200, 2}}, 100);
  PacketDecoder decoder(sent.announcement());
  EXPECT_THAT(receive_all(decoder, std::span(sent.datagrams).subspan(1)), IsEmpty());
  EXPECT_EQ(decoder.receive(sent.datagrams[0]), sent.decoded_layers());
}

TEST(PacketDecoder, GivesEmptyLayersInTheirPlace) {
  SmallBroadcast broadcast(small_plan(), 0);
  broadcast.add(0, {{}, random_bytes(1, 1), {}});
  PacketDecoder decoder(broadcast.encoder.announcement());
  EXPECT_EQ(receive_all(decoder, broadcast.datagrams), broadcast.sent);
}

TEST(PacketDecoder, GetsAnEmptyBaseOfAPlainCodeUnderLayersThatAreShed) {
  const PacketEncoder encoder(small_plan({"coding.scheme=plain", "group.all.target_layer=1"}), {1});
  const std::vector layers{Bytes(), Bytes(100'000), Bytes(100'000)};
  const SentSegment sent = encoder.encode_segment(0, layers);
  ASSERT_EQ(sent.layers_sent, 1U);
  EXPECT_EQ(PacketDecoder(encoder.announcement()).receive(sent.packets.back().bytes).size(), 1U);
}

// Textbook elimination finds the first packet with which the layer is determined. The source
// packets are unit rows, so each payload is the very row that it stands for.
TEST(PacketDecoder, GivesALayerWithThePacketThatDeterminesIt) {
  constexpr std::uint32_t kSources = 24;
  Bytes identity(std::size_t{kSources} * kSources);
  for (std::uint32_t i = 0; i < kSources; ++i) identity[i * kSources + i] = 1;
  for (const LayerCode& code : kEveryKindOfCode) {
    MadeUpSegment segment({{kSources * kSources, 4 * kSources, code}}, kSources);
    segment.layers = {identity};
    segment.plan.contents = contents_of(segment.plan, segment.layers);
    const SignedSegment sent(segment);
    for (unsigned seed = 0; seed < 5; ++seed) {
      PacketDecoder decoder(sent.announcement());
      std::vector<Bytes> rows;
      for (const Bytes& datagram : shuffled(sent.datagrams, seed)) {
        rows.emplace_back(&datagram[kPacketHeaderBytes], &datagram[kPacketHeaderBytes + kSources]);
        const bool is_determined = rank_of(rows, kSources) == kSources;
        ASSERT_EQ(decoder.receive(datagram),
                  is_determined ? sent.decoded_layers() : std::vector<DecodedLayer>());
        if (is_determined) break;
      }
      EXPECT_EQ(rank_of(rows, kSources), kSources);
    }
  }
}

TEST(PacketDecoder, RejectsWhatASenderOfAnEarlierReleaseSigned) {
  for (const std::uint32_t version : {2, 3, 4}) {
    SignedSegment sent(MadeUpSegment({{2000, 40}}, 100).in_version(version));
    const EncodedSegment encoded = sent.segment.encode();
    std::array<std::uint8_t, crypto_sign_SECRETKEYBYTES> pair{};
    PublicKey key{};
    crypto_sign_seed_keypair(key.data(), pair.data(), SecretKey{1}.data());
    ASSERT_EQ(key, sent.signer.public_key());
    PacketDecoder decoder(sent.announcement());
    for (std::uint32_t slot = 0; slot < 40; ++slot) {
      const ByteView packet = encoded.packet(slot);
      Bytes datagram(packet.begin(), packet.end());
      datagram.resize(packet.size() + kSignatureBytes);
      crypto_sign_detached(&datagram[packet.size()], nullptr, packet.data(), packet.size(),
                           pair.data());
      EXPECT_THAT(decoder.receive(datagram), IsEmpty());
    }
    EXPECT_EQ(decoder.counts(), PacketCounts{.rejected = 40});
  }
}

TEST(PacketDecoder, TakesNothingUnderAWrongSeedOrRun) {
  const SmallBroadcast broadcast(small_plan({"seed=5"}), 1);
  const Announcement& announced = broadcast.encoder.announcement();
  PacketDecoder right(announced);
  EXPECT_EQ(receive_all(right, broadcast.datagrams), broadcast.sent);
  for (const auto part : {&Announcement::seed, &Announcement::run}) {
    Announcement wrong = announced;
    ++(wrong.*part);
    PacketDecoder decoder(wrong);
    EXPECT_THAT(receive_all(decoder, broadcast.datagrams), IsEmpty());
    EXPECT_EQ(decoder.counts(), PacketCounts{.rejected = broadcast.datagrams.size()});
  }
}

TEST(PacketDecoder, RejectsEveryFlippedByteAndWrongLength) {
  const SignedSegment sent({{10, 1}}, 10);
  const Bytes& whole = sent.datagrams[0];
  std::vector<Bytes> damaged;
  for (std::size_t at = 0; at < whole.size(); ++at) {
    damaged.emplace_back(whole)[at] ^= 1 << at % 8;
    damaged.emplace_back(whole).resize(at);
  }
  damaged.emplace_back(whole).push_back(0);

  PacketDecoder decoder(sent.announcement());
  EXPECT_THAT(receive_all(decoder, damaged), IsEmpty());
  EXPECT_EQ(decoder.counts(), PacketCounts{.rejected = damaged.size()});
  EXPECT_EQ(decoder.receive(whole), sent.decoded_layers());
}

TEST(PacketDecoder, AStrangerCanNeitherPassOffLayersNorMoveTheWindowNorSpoilASegment) {
  const BroadcastPlan plan = small_plan();
  const SmallBroadcast real(plan, 2);
  const SmallBroadcast stranger(plan, 2, 2);
  PacketDecoder decoder(real.encoder.announcement());
  EXPECT_THAT(receive_all(decoder, stranger.datagrams), IsEmpty());
  EXPECT_THAT(receive_all(decoder, forgeries_of(real, 0)), IsEmpty());
  EXPECT_THAT(receive_all(decoder, forgeries_of(real, 1000)), IsEmpty());
  EXPECT_EQ(decoder.counts(), PacketCounts{.rejected = 3 * stranger.datagrams.size()});
  EXPECT_EQ(receive_all(decoder, real.datagrams), real.sent);
}

TEST(PacketDecoder, AReplayGivesNothingTwice) {
  const SmallBroadcast broadcast(small_plan(), 6);
  PacketDecoder decoder(broadcast.encoder.announcement());
  EXPECT_EQ(receive_all(decoder, broadcast.datagrams), broadcast.sent);
  EXPECT_THAT(receive_all(decoder, broadcast.datagrams), IsEmpty());
  EXPECT_EQ(decoder.counts().late, broadcast.datagrams.size() / 6 * 2);
}

TEST(PacketDecoder, AReplayKeepsItsOwnNumbersAndCostsTheLiveSegmentNothing) {
  constexpr std::uint32_t kLive = 5;
  const SmallBroadcast broadcast(small_plan(), kLive + 1);
  auto datagrams = broadcast.datagrams;
  for (std::size_t turn = 0; turn < datagrams.size(); turn += 7) {
    std::rotate(datagrams.begin(), datagrams.begin() + 7, datagrams.end());
    PacketDecoder decoder(broadcast.encoder.announcement());
    std::vector<DecodedLayer> layers = receive_all(decoder, datagrams);
    std::erase_if(layers, [](const DecodedLayer& layer) { return layer.segment < kLive; });
    EXPECT_THAT(layers, ElementsAreArray(std::span(broadcast.sent).last(3)));
  }
}

TEST(PacketDecoder, NeverMixesTwoVersionsOfASegment) {
  const SignedSegment first(MadeUpSegment({{300, 3}, {100, 1}}, 100, 1));
  MadeUpSegment other = first.segment;
  other.layers = {random_bytes(300, 7), random_bytes(100, 8)};
  const SignedSegment second(other);
  PacketDecoder decoder(first.announcement());
  decoder.receive(first.datagrams[0]);
  EXPECT_THAT(receive_all(decoder, second.datagrams), IsEmpty());
  EXPECT_EQ(decoder.counts().rejected, second.datagrams.size());
  EXPECT_EQ(receive_all(decoder, first.datagrams), first.decoded_layers());
}

TEST(PacketDecoder, GivesNothingIfTheSenderSignedAWrongPayload) {
  SignedSegment sent({{300, 6}}, 100);
  Bytes wrong(packet_in(sent.datagrams[0]).begin(), packet_in(sent.datagrams[0]).end());
  wrong.back() ^= 1;
  sent.datagrams[0] = sent.signer.datagram_of(sent.announcement(), wrong);
  PacketDecoder decoder(sent.announcement());
  EXPECT_THAT(receive_all(decoder, sent.datagrams), IsEmpty());
}

TEST(PacketDecoder, MemoryStaysFlatWhileNoSegmentIsEverWhole) {
  MadeUpSegment segment({{20'000, 2}}, 10'000);
  PacketDecoder decoder(SignedSegment(segment).announcement());
  const auto heap_after = [&](std::uint32_t segments) {
    for (; segment.plan.segment < segments; ++segment.plan.segment) {
      decoder.receive(SignedSegment(segment).datagrams[0]);
    }
    return mallinfo2().uordblks;
  };
  const std::size_t early = heap_after(20);
  EXPECT_LT(heap_after(120), early + 20'000);
  EXPECT_EQ(decoder.counts().used, 115);
}

TEST(PacketDecoder, RefusesAnEmptyWindow) {
  EXPECT_THROW(PacketDecoder({.window = 0}), std::invalid_argument);
}

}  // namespace
}  // namespace layercast
