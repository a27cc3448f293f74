#include "core/coding/encoder.h"

#include <gmock/gmock.h>
#include <isa-l/erasure_code.h>

#include "core/coding/packet.h"
#include "support/made_up_segment.h"

namespace layercast {
namespace {

std::string order_of(const LayerAllocation& layer) {
  std::string order;
  for (std::uint32_t number = 0; number < layer.packets; ++number) {
    const std::optional<std::uint32_t> source = layer.source_sent_as(number);
    order += source ? static_cast<char>('0' + *source) : 'R';
  }
  return order;
}

TEST(PacketOrder, IsEqualRoundsOfSourceThenRepair) {
  EXPECT_EQ(order_of({3, 5, {.copies = 0}}), "RRRRR");
  EXPECT_EQ(order_of({3, 5, {.copies = 1}}), "012RR");
  EXPECT_EQ(order_of({3, 2, {.copies = 1}}), "01");
  EXPECT_EQ(order_of({3, 10, {.copies = 2}}), "012RR012RR");
  EXPECT_EQ(order_of({3, 11, {.copies = 3}}), "012012R012R");
}

Bytes row_of(const LayerCode& code, std::uint32_t segment, std::size_t columns) {
  Bytes row(columns);
  draw_coefficients(recipe_for(code, 1, segment, 1), 300, row);
  return row;
}

TEST(Coefficients, AreTheSameInEveryBuild) {
  EXPECT_EQ(row_of({}, 0, 10), (Bytes{94, 110, 99, 230, 129, 57, 222, 86, 93, 106}));
  EXPECT_EQ(row_of({.field = Field::kBinary}, 0, 10), (Bytes{0, 0, 1, 0, 1, 1, 0, 0, 1, 0}));
  EXPECT_EQ(row_of({.density = 0.3}, 0, 10), (Bytes{40, 0, 0, 0, 0, 0, 0, 0, 242, 0}));
}

TEST(Coefficients, AreDrawnAfreshForEachSegment) {
  EXPECT_NE(row_of({}, 0, 10), row_of({}, 1, 10));
}

TEST(Coefficients, HaveTheDensityAskedFor) {
  const auto share_not_zero = [](const LayerCode& code) {
    const Bytes row = row_of(code, 0, 1'000'000);
    return 1 - static_cast<double>(std::ranges::count(row, 0)) / row.size();
  };
  EXPECT_NEAR(share_not_zero({}), 255 / 256.0, 0.0003);
  EXPECT_NEAR(share_not_zero({.field = Field::kBinary}), 0.5, 0.002);
  EXPECT_NEAR(share_not_zero({.density = 0.02}), 0.02, 0.0006);
  EXPECT_NEAR(share_not_zero({.field = Field::kBinary, .density = 0.7}), 0.7, 0.002);
}

TEST(Encoder, SendsWhatEachHeaderSays) {
  constexpr std::uint32_t kPacketBytes = 194;
  const MadeUpSegment segment({{3684, 130},
                               {0, 1},
                               {1000, 20, {Field::kBinary, 2}},
                               {2000, 20, {.copies = 0, .density = 0.3}}},
                              kPacketBytes);
  const EncodedSegment encoded = segment.encode();
  for (std::uint32_t slot = 0; slot < segment.plan.allocation.schedule.size(); ++slot) {
    const PacketHeader header = parse_header(encoded.packet(slot), kPacketBytes).value();
    EXPECT_EQ(header.slot, slot);
    EXPECT_EQ(header.plan, digest(segment.plan));
    EXPECT_EQ(header.layering, (Layering{4, 0b0010}));
    ASSERT_EQ(header.layer, segment.plan.allocation.schedule[slot]);
    EXPECT_EQ(header.content, segment.plan.contents[header.layer - 1]);

    const Bytes& layer = segment.layers[header.layer - 1];
    Bytes row(divide_up(layer.size(), kPacketBytes));
    if (header.is_source) {
      row[header.index] = 1;
    } else {
      draw_coefficients(header.recipe, header.index, row);
    }
    Bytes expected(kPacketBytes);
    for (std::size_t i = 0; i < layer.size(); ++i) {
      expected[i % kPacketBytes] ^= gf_mul(row[i / kPacketBytes], layer[i]);
    }
    ASSERT_TRUE(std::ranges::equal(encoded.packet(slot).subspan(kHeaderBytes), expected)) << slot;
  }
}

TEST(Encoder, SendsTheSameBytesInEveryBuild) {
  const EncodedSegment encoded =
      MadeUpSegment({{900, 20}, {9000, 200, {.copies = 2, .density = 0.1}}}, 100).encode();
  EXPECT_EQ(checksum(encoded.air().packets).low, 3052159410632194088U);
}

TEST(Encoder, LeavesIdleSlotsEmpty) {
  MadeUpSegment segment({{10, 1}}, 10);
  segment.plan.allocation.schedule = {0, 1};
  const EncodedSegment encoded = segment.encode();
  EXPECT_TRUE(encoded.packet(0).empty());
  EXPECT_THAT(encoded.air().slots, testing::ElementsAre(SlotState::kIdle, SlotState::kPacket));
}

TEST(Header, IsRefusedIfThePacketIsShortLongOrDamaged) {
  const EncodedSegment encoded = MadeUpSegment({{100, 2}}, 100).encode();
  Bytes packet(encoded.packet(0).begin(), encoded.packet(0).end());
  EXPECT_TRUE(parse_header(packet, 100));
  EXPECT_FALSE(parse_header(packet, 99));
  EXPECT_FALSE(parse_header(packet, 101));
  EXPECT_FALSE(parse_header(ByteView(packet).first(10), 100));
  for (std::size_t bit = 0; bit < kHeaderBytes * 8; ++bit) {
    packet[bit / 8] ^= 1 << (bit % 8);
    EXPECT_FALSE(parse_header(packet, 100)) << bit;
    packet[bit / 8] ^= 1 << (bit % 8);
  }
}

TEST(Header, IsRefusedIfItNamesWhatCannotExist) {
  const auto survives = [](const PacketHeader& header) {
    Bytes packet(kHeaderBytes + 10);
    write_header(header, packet);
    return parse_header(packet, 10).has_value();
  };
  EXPECT_TRUE(
      survives({.layer = 1, .content = {11}, .layering = {1}, .is_source = true, .index = 1}));
  EXPECT_FALSE(
      survives({.layer = 1, .content = {10}, .layering = {1}, .is_source = true, .index = 1}));
  EXPECT_FALSE(survives({.layer = 0, .content = {10}, .layering = {1}}));
  EXPECT_FALSE(survives({.layer = 2, .content = {10}, .layering = {1}}));
  EXPECT_FALSE(survives({.layer = 1, .content = {10}, .layering = {17}}));
  EXPECT_FALSE(survives({.layer = 1, .content = {10}, .layering = {1, 0b1}}));
  EXPECT_FALSE(survives({.layer = 1, .content = {4'000'000'000}, .layering = {1}}));
}

}  // namespace
}  // namespace layercast
