#include "core/coding/checksum.h"

#include "support/each_kernel.h"
#include "support/made_up_segment.h"

namespace layercast {
namespace {

TEST(Checksum, IsXxh3With128Bits) {
  EXPECT_EQ(checksum(ByteView()), (Checksum{0x6001c324468d497f, 0x99aa06d3014798d8}));
}

TEST(Checksum, OfALayerTakesAStripOfEveryPacketInTurn) {
  const Bytes layer = random_bytes(340, 1);
  Bytes ordered(2 * 8 * 128 + 64);
  std::copy_n(&layer[0], 128, &ordered[0]);
  std::copy_n(&layer[200], 128, &ordered[128]);
  std::copy_n(&layer[128], 72, &ordered[1024]);
  std::copy_n(&layer[328], 12, &ordered[1152]);
  EXPECT_EQ(layer_checksum(layer, 200, 3), checksum(ordered));
  EXPECT_EQ(layer_checksum(layer, 200, 2), checksum(layer));
}

using Scattered = KernelTest;
LAYERCAST_FOR_EACH_KERNEL(Scattered);

TEST_P(Scattered, ChecksumEqualsTheLibrarysOnJoinedBytes) {
  const Bytes all = random_bytes(70'000, 1);
  for (const std::size_t packet_bytes :
       {1, 63, 64, 65, 68, 100, 194, 1000, 1023, 1024, 1400, 4097}) {
    for (const std::size_t size : {0,    1,    240,  241,  256,  257,  999,  1000, 1001, 1023,
                                   1024, 1025, 1088, 1089, 2048, 2049, 3684, 8000, 8001, 70'000}) {
      std::vector<AlignedBytes> packets;
      std::vector<PacketIn> pointers;
      for (std::size_t at = 0; at < size; at += packet_bytes) {
        packets.emplace_back(round_up(packet_bytes, kCacheLine), 0xee);
        std::fill_n(packets.back().data(), packet_bytes, 0);
        std::copy_n(&all[at], std::min(packet_bytes, size - at), packets.back().data());
        pointers.push_back(packets.back().data());
      }
      SCOPED_TRACE(testing::Message() << size << " bytes in packets of " << packet_bytes);
      for (const std::uint32_t version : {2, 3}) {
        ASSERT_EQ(layer_checksum({pointers, packet_bytes, size}, version, kernel()),
                  layer_checksum(ByteView(all).first(size), packet_bytes, version));
      }
    }
  }
}

TEST_P(Scattered, SumsThatRunMeanwhileComeOutRightAndLeaveTheChecksumAlone) {
  constexpr std::size_t kPackets = 3 * kBlockStrips;
  const Bytes layer = random_bytes(kPackets * kStripBytes, 1);
  std::vector<Place> places(kPackets);
  for (std::size_t i = 0; i < kPackets; ++i) places[i] = i * kStripBytes;
  Random random(Stream::kCoefficients, {});
  // They end before the hash does, with it and after it.
  for (std::size_t count = 0; count < 30; ++count) {
    AlignedBytes strips(layer.begin(), layer.end());
    AlignedBytes expected = strips;
    std::vector<Pair> sums;
    for (std::size_t sum = 0; sum < count; ++sum) {
      const Pair head{static_cast<Place>(1 + random.below(3)), static_cast<Place>(expected.size())};
      const auto term = [&] {
        const Place place = random.below(kPackets + sum) * kStripBytes;
        for (std::size_t i = 0; i < kStripBytes; ++i)
          expected[head.second + i] ^= expected[place + i];
        return place;
      };
      expected.resize(expected.size() + kStripBytes);
      sums.push_back(head);
      for (Place pair = 0; pair < head.first; ++pair) sums.push_back({term(), term()});
    }
    strips.resize(expected.size(), 0xee);
    StripChecksum hash(kernel());
    hash.add(strips.data(), places, sums);
    ASSERT_EQ(hash.finish(), layer_checksum(layer, kStripBytes, 3)) << count;
    ASSERT_EQ(strips, expected) << count;
  }
}

}  // namespace
}  // namespace layercast
