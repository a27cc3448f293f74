#include "core/coding/checksum.h"

#include "support/each_kernel.h"
#include "support/made_up_segment.h"

namespace layercast {
namespace {

TEST(Checksum, IsXxh3With128Bits) {
  EXPECT_EQ(checksum(ByteView()), (Checksum{0x6001c324468d497f, 0x99aa06d3014798d8}));
}

TEST(Checksum, OfALayerTakesALineOfEveryPacketInTurn) {
  const Bytes layer = random_bytes(170, 1);
  Bytes ordered(4 * 64 + 256);
  std::copy_n(&layer[0], 64, &ordered[0]);
  std::copy_n(&layer[100], 64, &ordered[64]);
  std::copy_n(&layer[64], 36, &ordered[128]);
  std::copy_n(&layer[164], 6, &ordered[192]);
  EXPECT_EQ(layer_checksum(layer, 100, 3), checksum(ordered));
  EXPECT_EQ(layer_checksum(layer, 100, 2), checksum(layer));
}

using Scattered = KernelTest;
LAYERCAST_FOR_EACH_KERNEL(Scattered);

TEST_P(Scattered, ChecksumEqualsTheLibrarysOnJoinedBytes) {
  const Bytes all = random_bytes(70'000, 1);
  Strips strips(kernel());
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
        ASSERT_EQ(layer_checksum({pointers, packet_bytes, size}, version, kernel(), strips),
                  layer_checksum(ByteView(all).first(size), packet_bytes, version));
      }
    }
  }
}

}  // namespace
}  // namespace layercast
