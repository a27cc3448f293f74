#include "core/coding/header/lean_header.h"

#include <gtest/gtest.h>

#include "core/coding/header/trailer.h"
#include "core/scenario/limits.h"
#include "support/made_up_segment.h"

namespace layercast {
namespace {

static_assert(kMaxLayerPackets >> kSourcePacketsBits == 0 && kMaxBudget >> kRowIndexBits == 0);

constexpr LeanHeader kUsual{.segment = 0x01020304,
                            .empty_layers = 0b10,
                            .layer = 3,
                            .source_packets = 250,
                            .rows = ShuffledRows{25},
                            .role = {PacketKind::kXor, 7},
                            .phase = 1,
                            .plan_tag = 0x3fff};

Bytes written(const LeanHeader& header) {
  Bytes packet(kLeanHeaderBytes);
  write_lean_header(header, packet);
  return packet;
}

TEST(LeanHeader, HasItsBytes) {
  EXPECT_EQ(written(kUsual),
            (Bytes{4, 3, 2, 1, 2, 0, 25, 0, 0xa2, 0x0f, 0xf8, 1, 0, 1, 0xfc, 0xff}));
  EXPECT_FALSE(parse_lean_header(ByteView(written(kUsual)).first(kLeanHeaderBytes - 1)));
}

TEST(LeanHeader, NamesEveryPacketOfTheLargestLayers) {
  for (const LayerAllocation& layer :
       {LayerAllocation{kMaxLayerPackets, kMaxBudget, shuffled_code(kMaxLayerPackets, kMaxBudget)},
        {kMaxLayerPackets, kMaxBudget, RandomCode{Field::kBinary, 0, 0.99999}},
        {0, 3}}) {
    LeanHeader header{.segment = 0xffffffff,
                      .empty_layers = static_cast<std::uint16_t>(layer.packets == 3 ? 0xffff : 0),
                      .layer = kMaxLayers,
                      .source_packets = static_cast<std::uint16_t>(layer.source_packets),
                      .rows = repair_parameters(layer.code, 1, 0, 1).rows};
    for (std::uint32_t number = 0; number < layer.packets; ++number) {
      header.role = layer.role_of(number);
      header.phase = phase_of(number, layer.packets);
      ASSERT_EQ(parse_lean_header(written(header)), header) << number;
    }
  }
}

TEST(LeanHeader, CannotNameWhatDoesNotExist) {
  const std::vector<void (*)(LeanHeader&)> mistakes{
      [](LeanHeader& h) { h.layer = 0; },
      [](LeanHeader& h) { h.layer = 2; },
      [](LeanHeader& h) { h.layer = kMaxLayers + 1; },
      [](LeanHeader& h) { h.source_packets = 24; },
      [](LeanHeader& h) { h.source_packets = 1 << kSourcePacketsBits; },
      [](LeanHeader& h) { h.rows = RandomRows(); },
      [](LeanHeader& h) { h.rows = RoundRows{25}; },
      [](LeanHeader& h) { h.role.kind = PacketKind::kLocal; },
      [](LeanHeader& h) { h.role.index = 1 << kRowIndexBits; },
      [](LeanHeader& h) {
        h.role = {PacketKind::kSource, 250};
      },
  };
  for (std::size_t i = 0; i < mistakes.size(); ++i) {
    LeanHeader header = kUsual;
    mistakes[i](header);
    EXPECT_FALSE(is_well_formed(header)) << i;
  }
}

TEST(LeanHeader, WhateverParsesIsWrittenBackTheSame) {
  int parsed = 0;
  for (std::uint64_t seed = 0; seed < 20'000; ++seed) {
    const Bytes noise = random_bytes(kLeanHeaderBytes, seed);
    const std::optional<LeanHeader> header = parse_lean_header(noise);
    if (!header) continue;
    ++parsed;
    ASSERT_EQ(written(*header), noise);
  }
  EXPECT_GT(parsed, 1000);
}

TEST(LeanHeader, ItsPhaseGivesTheSlotOrOneSoonAfter) {
  for (const std::uint32_t budget : {1U, 970U, 1024U, 1025U, 2500U, kMaxBudget}) {
    for (std::uint32_t slot = 0; slot < budget; ++slot) {
      const std::uint32_t told = last_slot_in(phase_of(slot, budget), budget);
      ASSERT_TRUE(told >= slot && told < budget && told - slot < divide_up(budget, 1024)) << slot;
    }
  }
}

TEST(Trailer, ComesBackFromAnyNumberOfPacketsAndLeavesTheVideoAlone) {
  constexpr std::uint32_t kVideoBytes = 10;
  for (std::uint32_t count = 1; count < 2 * kTrailerBytes; ++count) {
    std::vector<Bytes> packets(count, Bytes(kVideoBytes + trailer_share(count), 0xee));
    std::vector<PacketOut> sources;
    sources.reserve(count);
    for (Bytes& packet : packets) sources.push_back(packet.data());
    for (const std::uint32_t padding : {0U, kVideoBytes - 1, kVideoBytes}) {
      const Trailer trailer{{count * kVideoBytes - padding, {~0ULL - count, 1ULL << 63}}, ~0ULL};
      write_trailer(trailer, sources, kVideoBytes);
      EXPECT_EQ(read_trailer(sources, kVideoBytes),
                padding < kVideoBytes ? std::optional(trailer) : std::nullopt);
    }
    for (const Bytes& packet : packets)
      EXPECT_EQ(Bytes(packet.begin(), packet.begin() + kVideoBytes), Bytes(kVideoBytes, 0xee));
  }
}

}  // namespace
}  // namespace layercast
