#include "core/coding/encoder.h"

#include <gmock/gmock.h>
#include <isa-l/erasure_code.h>

#include <cstring>
#include <numeric>

#include "core/coding/packet.h"
#include "core/coding/stored/grouping.h"
#include "support/made_up_segment.h"
#include "support/row_of.h"

namespace layercast {
namespace {

std::string order_of(const LayerAllocation& layer) {
  std::string order;
  for (std::uint32_t number = 0; number < layer.packets; ++number) {
    const PacketRole role = layer.role_of(number);
    order += role.kind == PacketKind::kSource ? static_cast<char>('0' + role.index)
             : role.kind == PacketKind::kLocal
                 ? static_cast<char>('a' + role.index / kMaxGroupPackets)
             : role.kind == PacketKind::kXor ? 'x'
                                             : 'R';
  }
  return order;
}

TEST(PacketOrder, IsEqualRoundsOfSourceThenRepair) {
  EXPECT_EQ(order_of({3, 5, RandomCode{.copies = 0}}), "RRRRR");
  EXPECT_EQ(order_of({3, 5, RandomCode{.copies = 1}}), "012RR");
  EXPECT_EQ(order_of({3, 2, RandomCode{.copies = 1}}), "01");
  EXPECT_EQ(order_of({3, 10, RandomCode{.copies = 2}}), "012RR012RR");
  EXPECT_EQ(order_of({3, 11, RandomCode{.copies = 3}}), "012012R012R");
}

TEST(PacketOrder, MixesSourcesWithCopiesThenXorRowsBetweenEvenDenseRows) {
  EXPECT_EQ(order_of({3, 11, RoundCode{.copies = 2, .weight = 2, .globals = 2}}), "10R1220xRxx");
  EXPECT_EQ(order_of({3, 6, RoundCode{.weight = 2, .globals = 3}}), "01R2RR");
  EXPECT_EQ(order_of({3, 5, RoundCode{.copies = 2, .weight = 2}}), "01122");
  EXPECT_EQ(order_of({3, 2, RoundCode{.weight = 2}}), "01");
}

TEST(PacketOrder, IsValidWithXorRowsOnlyWithinTheirLimits) {
  EXPECT_TRUE((LayerAllocation{4, 4 + kMaxXorRounds, RoundCode{.weight = 2}}.is_valid()));
  for (const LayerAllocation& layer :
       {LayerAllocation{4, 5 + kMaxXorRounds, RoundCode{.weight = 2}},
        {4, 9, RoundCode{.weight = 5}},
        {4, 9, RoundCode{.weight = 2, .globals = 6}},
        {4, 9, RoundCode{.copies = 0, .weight = 2}}}) {
    EXPECT_FALSE(layer.is_valid());
  }
}

TEST(XorRows, HaveEachSourcePacketOnceInARound) {
  std::vector<int> uses(24);
  for (std::uint32_t row = 0; row < 15; ++row) {
    for (const std::uint32_t column : xor_row_of({7, RoundRows{5}}, row, 23)) ++uses[column];
  }
  uses.pop_back();  // The gaps.
  EXPECT_THAT(uses, testing::Each(3));
}

TEST(PacketOrder, DealsToGroupsInTurnBetweenEvenGlobalRows) {
  EXPECT_EQ(order_of({5, 12, GroupedCode{.groups = 2, .globals = 2}}), "03R142abRaba");
  EXPECT_EQ(order_of({3, 8, GroupedCode{.groups = 3}}), "012abcab");
  EXPECT_EQ(order_of({3, 2, GroupedCode{.groups = 3, .globals = 2}}), "RR");
}

TEST(PacketOrder, IsValidExactlyWhileEveryGroupFitsTheField) {
  Random random(Stream::kPlanSearch, {});
  int valid = 0;
  for (int trial = 0; trial < 500; ++trial) {
    const std::uint32_t sources = 2 + random.below(400);
    const std::uint32_t groups = 2 + random.below(std::min(3U, sources - 1));
    const std::uint32_t globals = random.below(40);
    const LayerAllocation layer{sources, globals + 250 * groups + random.below(10 * groups),
                                GroupedCode{.groups = groups, .globals = globals}};
    std::vector<std::uint32_t> dealt(groups);
    const Grouping grouping(sources, groups);
    for (std::uint32_t number = 0; number < layer.packets; ++number) {
      const PacketRole role = layer.role_of(number);
      if (role.kind == PacketKind::kGlobal) continue;
      const std::uint32_t group =
          std::accumulate(dealt.begin(), dealt.end(), 0U) % sources % groups;
      const std::uint32_t place =
          role.kind == PacketKind::kSource
              ? role.index - grouping.first(group)
              : role.index - group * kMaxGroupPackets + grouping.size(group);
      ASSERT_EQ(place, dealt[group]++);
    }
    ASSERT_EQ(std::accumulate(dealt.begin(), dealt.end(), globals), layer.packets);
    ASSERT_EQ(layer.is_valid(), std::ranges::max(dealt) <= kMaxGroupPackets);
    valid += layer.is_valid();
  }
  EXPECT_THAT(valid, testing::AllOf(testing::Gt(100), testing::Lt(400)));
}

Bytes row_of(const RandomCode& code, std::uint32_t segment, std::size_t columns) {
  Bytes row(columns);
  repair_parameters(code, 1, segment, 1).draw({PacketKind::kGlobal, 300}, row);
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
  const auto share_not_zero = [](const RandomCode& code) {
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
                               {4000, 60, GroupedCode{.groups = 4, .globals = 7}},
                               {4000, 70, RoundCode{.copies = 2, .weight = 4, .globals = 7}},
                               {1000, 20, RandomCode{Field::kBinary, 2}},
                               {2000, 20, RandomCode{.copies = 0, .density = 0.3}},
                               {7000, 90, kAnyShuffled}},
                              kPacketBytes);
  const EncodedSegment encoded = segment.encode();
  for (std::uint32_t slot = 0; slot < segment.plan.allocation.schedule.size(); ++slot) {
    const PacketHeader header = parse_header(encoded.packet(slot)).value();
    EXPECT_EQ(header.slot, slot);
    EXPECT_EQ(header.plan, digest(segment.plan));
    EXPECT_EQ(header.layering, (Layering{7, 0b0010}));
    ASSERT_EQ(header.layer, segment.plan.allocation.schedule[slot]);
    EXPECT_EQ(header.content, segment.plan.contents[header.layer - 1]);

    const Bytes& layer = segment.layers[header.layer - 1];
    const Bytes row = row_of(header.repair, header.role, header.source_packets());
    Bytes expected(kPacketBytes);
    for (std::size_t i = 0; i < layer.size(); ++i) {
      expected[i % kPacketBytes] ^= gf_mul(row[i / kPacketBytes], layer[i]);
    }
    ASSERT_TRUE(std::ranges::equal(encoded.packet(slot).subspan(kHeaderBytes), expected)) << slot;
  }
}

TEST(Encoder, SendsTheSameBytesInEveryBuild) {
  const EncodedSegment encoded =
      MadeUpSegment({{900, 20},
                     {9000, 200, RandomCode{.copies = 2, .density = 0.1}},
                     {2000, 50, GroupedCode{.groups = 3, .globals = 5}}},
                    100)
          .in_version(2)
          .encode();
  EXPECT_EQ(checksum(encoded.air().packets).low, 9737693791113158204U);
  const MadeUpSegment with_xor_rows({{2250, 90, RoundCode{.copies = 2, .weight = 5, .globals = 6}}},
                                    100);
  EXPECT_EQ(checksum(with_xor_rows.in_version(3).encode().air().packets).low, 1841320685851965971U);
  const MadeUpSegment shuffled({{3750, 90, kAnyShuffled}}, 100);
  EXPECT_EQ(checksum(shuffled.in_version(4).encode().air().packets).low, 6065275065431999660U);
}

TEST(Encoder, GivesEachLayerThePayloadOfItsMode) {
  const EncodedSegment encoded = MadeUpSegment({{100, 5, {}, 1}, {100, 2}}, {100, 30}).encode();
  EXPECT_EQ(encoded.packet(0).size(), kHeaderBytes + 30);
  EXPECT_EQ(encoded.packet(5).size(), kHeaderBytes + 100);
  const PacketHeader header = parse_header(encoded.packet(0)).value();
  EXPECT_EQ(header.mode, 1);
  EXPECT_EQ(header.source_packets(), 4);
}

TEST(Encoder, LeavesIdleSlotsEmpty) {
  MadeUpSegment segment({{10, 1}}, 10);
  segment.plan.allocation.schedule = {0, 1};
  const EncodedSegment encoded = segment.encode();
  EXPECT_TRUE(encoded.packet(0).empty());
  EXPECT_THAT(encoded.air().slots, testing::ElementsAre(SlotState::kIdle, SlotState::kPacket));
}

TEST(Header, IsRefusedIfThePacketIsShortOrDamaged) {
  const EncodedSegment encoded = MadeUpSegment({{100, 2}}, 100).encode();
  Bytes packet(encoded.packet(0).begin(), encoded.packet(0).end());
  EXPECT_TRUE(parse_header(packet));
  EXPECT_FALSE(parse_header(ByteView(packet).first(packet.size() - 1)));
  EXPECT_FALSE(parse_header(ByteView(packet).first(10)));
  for (std::size_t bit = 0; bit < kHeaderBytes * 8; ++bit) {
    packet[bit / 8] ^= 1 << (bit % 8);
    EXPECT_FALSE(parse_header(packet)) << bit;
    packet[bit / 8] ^= 1 << (bit % 8);
  }
}

TEST(Header, IsRefusedIfItHasTheBitsOfTwoCodes) {
  constexpr std::uint8_t kBinary = 1 << 2;
  constexpr std::uint8_t kGroups = 1 << 3;
  constexpr std::uint8_t kRepeated = 1 << 4;
  for (const auto& [rows, bit] : {std::pair<CodeRows, std::uint8_t>{GroupedRows{2}, kBinary},
                                  {GroupedRows{2}, kRepeated},
                                  {RoundRows{2}, kBinary},
                                  {RoundRows{2}, kGroups},
                                  {ShuffledRows{2}, kRepeated}}) {
    Bytes packet(kHeaderBytes + 10);
    write_header({.layer = 1,
                  .packet_bytes = 10,
                  .content = {41},
                  .layering = {1},
                  .repair = {0, rows},
                  .version = 4},
                 packet);
    const auto survives = [&] {
      const std::uint64_t check = checksum(ByteView(packet).first(kCheckedHeaderBytes)).low;
      std::memcpy(&packet[kCheckedHeaderBytes], &check, kHeaderBytes - kCheckedHeaderBytes);
      return parse_header(packet).has_value();
    };
    EXPECT_TRUE(survives());
    packet[1] |= bit;
    EXPECT_FALSE(survives());
  }
}

TEST(Header, IsRefusedIfItNamesWhatCannotExist) {
  const auto survives = [](void (*change)(PacketHeader&)) {
    PacketHeader header{.layer = 1,
                        .packet_bytes = 10,
                        .content = {41},
                        .layering = {1},
                        .repair = {.rows = GroupedRows{2}},
                        .role = {PacketKind::kLocal, 256 + 253},
                        .version = 4};
    change(header);
    Bytes packet(kHeaderBytes + 10);
    write_header(header, packet);
    return parse_header(packet).has_value();
  };
  EXPECT_TRUE(survives([](PacketHeader&) {}));
  EXPECT_TRUE(survives([](PacketHeader& h) { h.role = {PacketKind::kSource, 4}; }));
  EXPECT_FALSE(survives([](PacketHeader& h) { h.role = {PacketKind::kSource, 5}; }));
  EXPECT_FALSE(survives([](PacketHeader& h) { ++h.role.index; }));
  EXPECT_FALSE(survives([](PacketHeader& h) { h.role.index += 256; }));
  EXPECT_FALSE(survives([](PacketHeader& h) { h.repair.rows = GroupedRows{1}; }));
  EXPECT_FALSE(survives([](PacketHeader& h) { h.repair.rows = GroupedRows{6}; }));
  EXPECT_FALSE(survives([](PacketHeader& h) { h.version = 5; }));
  static constexpr auto kAsXorRow = [](PacketHeader& h) {
    h.repair.rows = RoundRows{2};
    h.role = {PacketKind::kXor, 3 * kMaxXorRounds - 1};
  };
  EXPECT_TRUE(survives(kAsXorRow));
  EXPECT_FALSE(survives([](PacketHeader& h) { kAsXorRow(h), ++h.role.index; }));
  EXPECT_FALSE(survives([](PacketHeader& h) { kAsXorRow(h), h.repair.rows = RoundRows{0}; }));
  EXPECT_FALSE(survives([](PacketHeader& h) { kAsXorRow(h), h.repair.rows = RoundRows{6}; }));
  EXPECT_FALSE(survives([](PacketHeader& h) { kAsXorRow(h), h.version = 2; }));
  static constexpr auto kAsShuffled = [](PacketHeader& h) {
    h.repair.rows = ShuffledRows{2};
    h.role = {PacketKind::kXor, 0xffffff};
  };
  EXPECT_TRUE(survives(kAsShuffled));
  EXPECT_FALSE(survives([](PacketHeader& h) { kAsShuffled(h), h.repair.rows = ShuffledRows{0}; }));
  EXPECT_FALSE(survives([](PacketHeader& h) { kAsShuffled(h), h.repair.rows = ShuffledRows{6}; }));
  EXPECT_FALSE(survives([](PacketHeader& h) { kAsXorRow(h), h.version = 5; }));
  EXPECT_FALSE(survives([](PacketHeader& h) { kAsShuffled(h), h.version = 3; }));
  EXPECT_FALSE(survives([](PacketHeader& h) { kAsShuffled(h), h.version = kHeaderVersion + 1; }));
  EXPECT_FALSE(survives([](PacketHeader& h) { h.layer = 0; }));
  EXPECT_FALSE(survives([](PacketHeader& h) { h.layer = 2; }));
  EXPECT_FALSE(survives([](PacketHeader& h) { h.mode = 16; }));
  EXPECT_FALSE(survives([](PacketHeader& h) { h.packet_bytes = 0; }));
  EXPECT_FALSE(survives([](PacketHeader& h) { h.layering.empty = 1; }));
  EXPECT_FALSE(survives([](PacketHeader& h) { h.content.bytes = 10'000; }));
  EXPECT_FALSE(survives([](PacketHeader& h) { h.content.bytes = 4'000'000'000; }));
}

}  // namespace
}  // namespace layercast
