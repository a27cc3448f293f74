#include "core/coding/encoder.h"

#include <gmock/gmock.h>
#include <isa-l/erasure_code.h>

#include <numeric>

#include "core/coding/header/label.h"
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

// The payloads of a layer's source packets: its bytes, and behind them each of `tails` in shares.
std::vector<Bytes> source_packets_of(const Bytes& layer, std::size_t packet_bytes,
                                     const std::vector<Bytes>& tails) {
  std::vector<Bytes> packets(divide_up(layer.size(), packet_bytes), Bytes(packet_bytes));
  for (std::size_t i = 0; i < layer.size(); ++i)
    packets[i / packet_bytes][i % packet_bytes] = layer[i];
  for (const Bytes& tail : tails) {
    std::size_t next = 0;
    for (Bytes& packet : packets) {
      for (std::size_t i = 0; i < divide_up(tail.size(), packets.size()); ++i, ++next)
        packet.push_back(next < tail.size() ? tail[next] : 0);
    }
  }
  return packets;
}

void expect_what_each_header_says(const MadeUpSegment& segment, const Layering& layering,
                                  const std::vector<Bytes>& appendices = {}) {
  const Plan& plan = segment.plan;
  const EncodedSegment encoded(plan, segment.layers, appendices);
  for (std::uint32_t slot = 0; slot < plan.allocation.schedule.size(); ++slot) {
    const LabelledHeader head = parse_labelled_header(encoded.packet(slot)).value();
    const PacketHeader& header = head.header;
    EXPECT_EQ(head.label.slot, slot);
    EXPECT_EQ(head.label.plan, digest(plan));
    EXPECT_EQ(header.plan_tag, tag_of(digest(plan)));
    EXPECT_EQ(header.layering, layering);
    ASSERT_EQ(header.layer, plan.allocation.schedule[slot]);

    const std::size_t index = header.layer - 1;
    std::vector<Bytes> tails;
    if (has_trailer(header_version_for(plan.coding_version))) {
      EXPECT_EQ(first_slot_in(header.phase, plan.allocation.schedule.size()), slot);
      const Trailer trailer = trailer_of(plan.contents[index]);
      tails.emplace_back(trailer.begin(), trailer.end());
    } else {
      EXPECT_EQ(head.stored_content, plan.contents[index]);
    }
    if (!appendices.empty()) tails.push_back(appendices[index]);
    const std::vector<Bytes> sources =
        source_packets_of(segment.layers[index], plan.packet_bytes, tails);
    ASSERT_EQ(header.source_packets, sources.size());
    const Bytes row = row_of(head.repair(), header.role, sources.size());
    Bytes expected(sources.empty() ? plan.packet_bytes : sources[0].size());
    for (std::size_t source = 0; source < sources.size(); ++source) {
      for (std::size_t i = 0; i < expected.size(); ++i)
        expected[i] ^= gf_mul(row[source], sources[source][i]);
    }
    ASSERT_TRUE(std::ranges::equal(encoded.packet(slot).subspan(kSlotHeadBytes), expected)) << slot;
  }
}

TEST(Encoder, SendsWhatEachHeaderSays) {
  std::vector<LayerWish> wishes{{3684, 130},
                                {0, 1},
                                {1, 3},
                                {1000, 20, RandomCode{Field::kBinary, 2}},
                                {2000, 20, RandomCode{.copies = 0, .density = 0.3}},
                                {7000, 90, kAnyShuffled}};
  for (const std::uint32_t packet_bytes : {190, 192, 194}) {
    const MadeUpSegment segment(wishes, packet_bytes);
    expect_what_each_header_says(segment, {6, 0b10});
    expect_what_each_header_says(segment, {6, 0b10}, std::vector(6, random_bytes(64, 9)));
  }
  wishes.push_back({4000, 60, GroupedCode{.groups = 4, .globals = 7}});
  wishes.push_back({4000, 70, RoundCode{.copies = 2, .weight = 4, .globals = 7}});
  expect_what_each_header_says(MadeUpSegment(wishes, 194), {8, 0b10});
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
  EXPECT_EQ(without_label(encoded.packet(0)).size(), 16 + 30 + 5);
  EXPECT_EQ(without_label(encoded.packet(5)).size(), 16 + 100 + 20);
  const LabelledHeader head = parse_labelled_header(encoded.packet(0)).value();
  EXPECT_EQ(head.label.mode, 1);
  EXPECT_EQ(head.header.source_packets, 4);
}

TEST(Encoder, LeavesIdleSlotsEmpty) {
  MadeUpSegment segment({{10, 1}}, 10);
  segment.plan.allocation.schedule = {0, 1};
  const EncodedSegment encoded = segment.encode();
  EXPECT_TRUE(encoded.packet(0).empty());
  EXPECT_THAT(encoded.air().slots, testing::ElementsAre(SlotState::kIdle, SlotState::kPacket));
}

TEST(LabelledHeader, IsRefusedIfThePacketIsShortOrDamaged) {
  for (const std::uint32_t version : {4U, kCodingVersion}) {
    const EncodedSegment encoded = MadeUpSegment({{100, 2}}, 100).in_version(version).encode();
    Bytes packet(encoded.packet(0).begin(), encoded.packet(0).end());
    EXPECT_TRUE(parse_labelled_header(packet));
    EXPECT_FALSE(parse_labelled_header(ByteView(packet).first(packet.size() - 1)));
    EXPECT_FALSE(parse_labelled_header(ByteView(packet).first(10)));
    for (std::size_t bit = 0; bit < kSlotHeadBytes * 8; ++bit) {
      packet[bit / 8] ^= 1 << (bit % 8);
      EXPECT_FALSE(parse_labelled_header(packet)) << bit;
      packet[bit / 8] ^= 1 << (bit % 8);
    }
  }
}

}  // namespace
}  // namespace layercast
