#include "core/coding/header/packet_header.h"

#include <gtest/gtest.h>

#include "core/coding/header/trailer.h"
#include "core/scenario/limits.h"
#include "support/made_up_segment.h"

namespace layercast {
namespace {

static_assert(kMaxLayerPackets >> kSourcePacketsBits == 0 && kMaxBudget >> kRowIndexBits == 0);

constexpr PacketHeader kUsual{.segment = 0x01020304,
                              .layering = {4, 0b10},
                              .plan_tag = 0x3fff,
                              .layer = 3,
                              .source_packets = 250,
                              .rows = ShuffledRows{25},
                              .role = {PacketKind::kXor, 7},
                              .phase = 1};

Bytes written(const PacketHeader& header) {
  Bytes packet(kPacketHeaderBytes);
  write_header(header, packet);
  return packet;
}

TEST(PacketHeader, HasItsBytes) {
  EXPECT_EQ(written(kUsual),
            (Bytes{4, 3, 2, 1, 0b1010, 0, 25, 0, 0xa2, 0x0f, 0xfc, 1, 0, 1, 0xfc, 0xff}));
  PacketHeader drawn = kUsual;
  drawn.rows = DrawnRows{{25}};
  EXPECT_EQ(written(drawn),
            (Bytes{4, 3, 2, 1, 0b1010, 0, 25, 0, 0xa2, 0x0f, 0xf8, 1, 0, 1, 0xfc, 0xff}));
  EXPECT_EQ(parse_header(written(drawn)), drawn);
  EXPECT_FALSE(parse_header(ByteView(written(kUsual)).first(kPacketHeaderBytes - 1)));
}

TEST(PacketHeader, NamesEveryPacketOfTheLargestLayers) {
  for (const LayerAllocation& layer :
       {LayerAllocation{kMaxLayerPackets, kMaxBudget, shuffled_code(kMaxLayerPackets, kMaxBudget)},
        {kMaxLayerPackets, kMaxBudget, RandomCode{Field::kBinary, 0, 0.99999}},
        {0, 3}}) {
    PacketHeader header{
        .segment = 0xffffffff,
        .layering = {kMaxLayers, static_cast<std::uint16_t>(layer.packets == 3 ? 0xffff : 0)},
        .layer = kMaxLayers,
        .source_packets = layer.source_packets,
        .rows = repair_parameters(layer.code, 1, 0, 1).rows};
    for (std::uint32_t number = 0; number < layer.packets; ++number) {
      header.role = layer.role_of(number);
      header.phase = phase_of(number, layer.packets);
      ASSERT_EQ(parse_header(written(header)), header) << number;
    }
  }
}

TEST(PacketHeader, TellsEveryShapeOfASegmentFromEachOfItsLayers) {
  for (std::uint8_t layers = 1; layers <= kMaxLayers; ++layers) {
    for (std::uint32_t empty = 0; empty < 1U << layers; empty += 1 + empty / 16) {
      PacketHeader header{.layering = {layers, static_cast<std::uint16_t>(empty)}};
      for (header.layer = 1; header.layer <= layers; ++header.layer) {
        header.source_packets = header.layering.is_empty(header.layer) ? 0 : 1;
        ASSERT_EQ(parse_header(written(header)), header);
      }
    }
  }
}

TEST(PacketHeader, CannotNameWhatDoesNotExist) {
  const std::vector<void (*)(PacketHeader&)> mistakes{
      [](PacketHeader& h) { h.layer = 0; },
      [](PacketHeader& h) { h.layer = 2; },
      [](PacketHeader& h) { h.layer = 5; },
      [](PacketHeader& h) { h.layering.layers = kMaxLayers + 1; },
      [](PacketHeader& h) { h.layering.empty |= 0b10000; },
      [](PacketHeader& h) { h.source_packets = 24; },
      [](PacketHeader& h) { h.source_packets = 1 << kSourcePacketsBits; },
      [](PacketHeader& h) { h.rows = RandomRows(); },
      [](PacketHeader& h) { h.rows = RoundRows{25}; },
      [](PacketHeader& h) { h.role.kind = PacketKind::kLocal; },
      [](PacketHeader& h) { h.role.index = 1 << kRowIndexBits; },
      [](PacketHeader& h) {
        h.role = {PacketKind::kSource, 250};
      },
  };
  for (std::size_t i = 0; i < mistakes.size(); ++i) {
    PacketHeader header = kUsual;
    mistakes[i](header);
    EXPECT_FALSE(is_well_formed(header)) << i;
  }
}

TEST(PacketHeader, WhateverParsesIsWrittenBackTheSame) {
  int parsed = 0;
  for (std::uint64_t seed = 0; seed < 20'000; ++seed) {
    const Bytes noise = random_bytes(kPacketHeaderBytes, seed);
    const std::optional<PacketHeader> header = parse_header(noise);
    if (!header) continue;
    ++parsed;
    ASSERT_EQ(written(*header), noise);
  }
  EXPECT_GT(parsed, 1000);
}

TEST(PacketHeader, ItsPhaseGivesTheSlotOrOneJustBefore) {
  for (const std::uint32_t budget : {1U, 970U, 1024U, 1025U, 2500U, kMaxBudget}) {
    for (std::uint32_t slot = 0; slot < budget; ++slot) {
      const std::uint32_t told = first_slot_in(phase_of(slot, budget), budget);
      ASSERT_TRUE(told <= slot && slot - told < divide_up(budget, 1024)) << slot;
    }
  }
}

TEST(Trailer, ComesBackFromAnyNumberOfPacketsAndLeavesTheVideoAlone) {
  constexpr std::uint32_t kVideoBytes = 10;
  for (std::uint32_t count = 1; count < 2 * kTrailerBytes; ++count) {
    std::vector<Bytes> packets(count, Bytes(payload_bytes(kVideoBytes, count), 0xee));
    std::vector<PacketOut> sources;
    sources.reserve(count);
    for (Bytes& packet : packets) sources.push_back(packet.data());
    const LayerContent content{count * kVideoBytes, {~0ULL - count, 1ULL << 63}};
    write_shares(trailer_of(content), sources, kVideoBytes);
    Trailer read{};
    read_shares(read, sources, kVideoBytes);
    EXPECT_EQ(content_in(read), content);
    for (const Bytes& packet : packets)
      EXPECT_EQ(Bytes(packet.begin(), packet.begin() + kVideoBytes), Bytes(kVideoBytes, 0xee));
  }
}

}  // namespace
}  // namespace layercast
