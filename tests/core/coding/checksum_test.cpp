#include "core/coding/checksum.h"

#include "core/coding/layer_checksum.h"
#include "support/each_kernel.h"
#include "support/made_up_segment.h"

namespace layercast {
namespace {

LayerIdentity identity_of(std::size_t bytes, std::uint32_t packet_bytes,
                          std::uint32_t version = kCodingVersion) {
  return {version, 9, 0x1122334455667788, 5, 3, static_cast<std::uint32_t>(bytes), packet_bytes};
}

TEST(Checksum, IsXxh3With128Bits) {
  EXPECT_EQ(checksum(ByteView()), (Checksum{0x6001c324468d497f, 0x99aa06d3014798d8}));
}

// tests/promises/checksum.py gave these.
TEST(LayerChecksum, HasItsKnownAnswers) {
  const auto of = [](std::size_t size, std::uint32_t packet_bytes) {
    Bytes layer(size);
    for (std::size_t i = 0; i < size; ++i) layer[i] = i * i % 251;
    return LayerChecksum(identity_of(size, packet_bytes)).of(layer);
  };
  EXPECT_EQ(of(0, 100), (Checksum{0x12518f96c69c751a, 0x3fe322fa684a07aa}));
  EXPECT_EQ(of(1, 1), (Checksum{0x176d20453e709c3d, 0x9352380ecfb36362}));
  EXPECT_EQ(of(170, 100), (Checksum{0xd5fddb11160acd99, 0x7ffa0577c517ac9a}));
  EXPECT_EQ(of(4096, 64), (Checksum{0x6d9baa0d509ff279, 0x7e583a883cbb6a5e}));
  EXPECT_EQ(of(70000, 1400), (Checksum{0xc8af87b7a6afc287, 0xded76479c329a1b8}));
}

// The padding is zeros too, so only the mask can tell the lengths apart.
TEST(LayerChecksum, CoversAllOfTheIdentity) {
  const auto of_zeros = [](const LayerIdentity& identity) {
    return LayerChecksum(identity).of(Bytes(identity.bytes));
  };
  const LayerIdentity usual = identity_of(150, 100);
  for (const auto part : {&LayerIdentity::seed, &LayerIdentity::segment, &LayerIdentity::layer,
                          &LayerIdentity::bytes, &LayerIdentity::packet_bytes}) {
    LayerIdentity other = usual;
    ++(other.*part);
    EXPECT_NE(of_zeros(other), of_zeros(usual));
  }
  for (int bit = 0; bit < 64; ++bit) {
    LayerIdentity other = usual;
    other.run ^= std::uint64_t{1} << bit;
    EXPECT_NE(of_zeros(other), of_zeros(usual));
  }
}

TEST(LayerChecksum, UnderAStoredPlanIsXxh3) {
  const Bytes layer = random_bytes(170, 1);
  Bytes ordered(4 * 64 + 256);
  std::copy_n(&layer[0], 64, &ordered[0]);
  std::copy_n(&layer[100], 64, &ordered[64]);
  std::copy_n(&layer[64], 36, &ordered[128]);
  std::copy_n(&layer[164], 6, &ordered[192]);
  EXPECT_EQ(LayerChecksum(identity_of(170, 100, 4)).of(layer), checksum(ordered));
  EXPECT_EQ(LayerChecksum(identity_of(170, 100, 3)).of(layer), checksum(ordered));
  EXPECT_EQ(LayerChecksum(identity_of(170, 100, 2)).of(layer), checksum(layer));
}

using Scattered = KernelTest;
LAYERCAST_FOR_EACH_KERNEL(Scattered);

TEST_P(Scattered, ChecksumEqualsThatOfJoinedBytes) {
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
      for (const std::uint32_t version : {2U, 3U, kCodingVersion}) {
        const LayerChecksum sum(identity_of(size, packet_bytes, version));
        ASSERT_EQ(sum.of(pointers, kernel(), strips), sum.of(ByteView(all).first(size)));
      }
    }
  }
}

// Outcomes of stored runs with `corrupt` hang on this.
TEST_P(Scattered, APhoneChecksThePaddingFromVersion3) {
  Strips strips(kernel());
  AlignedBytes packet(kCacheLine);
  packet[63] = 1;
  const std::array<PacketIn, 1> sources{packet.data()};
  for (const std::uint32_t version : {2U, 3U, 4U, kCodingVersion}) {
    const LayerChecksum sum(identity_of(10, 64, version));
    EXPECT_EQ(sum.of(sources, kernel(), strips) == sum.of(Bytes(10)), version == 2) << version;
  }
}

}  // namespace
}  // namespace layercast
