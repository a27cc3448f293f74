#include "core/coding/checksum.h"

#include "support/each_kernel.h"
#include "support/made_up_segment.h"

namespace layercast {
namespace {

TEST(Checksum, IsXxh3With128Bits) {
  EXPECT_EQ(checksum(ByteView()), (Checksum{0x6001c324468d497f, 0x99aa06d3014798d8}));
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
        std::copy_n(&all[at], std::min(packet_bytes, size - at), packets.back().data());
        pointers.push_back(packets.back().data());
      }
      SCOPED_TRACE(testing::Message() << size << " bytes in packets of " << packet_bytes);
      const Checksum expected = checksum(ByteView(all).first(size));
      ScatteredChecksum at_once({pointers, packet_bytes, size}, kernel());
      ScatteredChecksum in_steps = at_once;
      for (std::size_t step = 0; in_steps.advance(1 + step % 3);) ++step;
      ASSERT_EQ(at_once.finish(), expected);
      ASSERT_EQ(in_steps.finish(), expected);
    }
  }
}

}  // namespace
}  // namespace layercast
