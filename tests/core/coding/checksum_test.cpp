#include "core/coding/checksum.h"

#include "core/coding/layer_checksum.h"
#include "core/field/packet_buffer.h"
#include "support/each_kernel.h"
#include "support/made_up_segment.h"

namespace layercast {
namespace {

LayerIdentity identity_of(std::size_t bytes, std::uint32_t packet_bytes,
                          std::uint32_t version = kHeaderVersion) {
  return {version,     9, 0x1122334455667788,
          5,           3, static_cast<std::uint32_t>(divide_up(bytes, packet_bytes)),
          packet_bytes};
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
  EXPECT_EQ(of(1, 1), (Checksum{0xf23b6c41e3e883e3, 0x8713eb1555aa41b4}));
  EXPECT_EQ(of(170, 100), (Checksum{0x52030ea5f86b2bac, 0xb96e9415274b808c}));
  EXPECT_EQ(of(4096, 64), (Checksum{0xffaf8ffbdcdf9588, 0x2d902dc98dcaa5c0}));
  EXPECT_EQ(of(70000, 1400), (Checksum{0xc46ac3824f681f64, 0xaf382e367e95c863}));
}

TEST(LayerChecksum, CoversAllOfTheIdentity) {
  const auto of_zeros = [](const LayerIdentity& identity) {
    return LayerChecksum(identity).of(Bytes(150));
  };
  const LayerIdentity usual = identity_of(150, 100);
  for (const auto part : {&LayerIdentity::seed, &LayerIdentity::segment, &LayerIdentity::layer,
                          &LayerIdentity::packet_bytes}) {
    LayerIdentity other = usual;
    ++(other.*part);
    EXPECT_NE(of_zeros(other), of_zeros(usual));
  }
  // The padding is zeros too, so only the trailer tells these apart.
  EXPECT_NE(LayerChecksum(usual).of(Bytes(151)), of_zeros(usual));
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

// A layer's source packets as a phone has them, with anything after their payloads.
struct Received {
  Received(ByteView layer, std::uint32_t packet_bytes, std::uint32_t version = kHeaderVersion)
      : identity(identity_of(layer.size(), packet_bytes, version)) {
    const LayerContent content{static_cast<std::uint32_t>(layer.size()),
                               LayerChecksum(identity).of(layer)};
    const std::size_t payload = identity.payload_bytes();
    for (const PacketOut packet : packets.cut(layer, packet_bytes, payload))
      std::fill(packet + payload, packet + round_up(payload, kCacheLine), 0xee);
    if (has_trailer(version)) {
      write_shares(trailer_of(content), packets.packets(), packet_bytes);
    } else {
      identity.stored_content = content;
    }
  }

  std::optional<std::uint32_t> verify(const Kernel& kernel) const {
    Strips strips(kernel);
    return LayerChecksum(identity).verify(packets.packets(), kernel, strips);
  }

  LayerIdentity identity;
  PacketBuffer packets;
};

TEST_P(Scattered, PacketsPassWithTheChecksumOfTheirJoinedBytes) {
  const Bytes all = random_bytes(70'000, 1);
  for (const std::size_t packet_bytes :
       {1, 63, 64, 65, 68, 100, 120, 127, 128, 194, 1000, 1023, 1024, 1400, 4097}) {
    for (const std::size_t size : {1, 240, 241, 256, 257, 999, 1000, 1001, 1023, 1024, 1025, 1088,
                                   1089, 2048, 2049, 3684, 8000, 8001, 70'000}) {
      for (const std::uint32_t version : {2U, 3U, std::uint32_t{kHeaderVersion}}) {
        ASSERT_EQ(Received(ByteView(all).first(size), packet_bytes, version).verify(kernel()), size)
            << "in packets of " << packet_bytes;
      }
    }
  }
}

// With 120 bytes of video, a share can lie in two strips. With 64 or 128 it begins a line.
TEST_P(Scattered, NoFlipPassesInVideoPaddingOrTrailer) {
  for (const std::uint32_t video : {120, 64, 128}) {
    for (const std::uint32_t sources : {1, 2, 3, 7, 21, 40}) {
      const Received layer(random_bytes(sources * video - 5, 1), video);
      for (const PacketOut packet : layer.packets.packets()) {
        for (std::size_t at = 0; at < layer.identity.payload_bytes(); ++at) {
          packet[at] ^= 1 << at % 8;
          ASSERT_FALSE(layer.verify(kernel())) << sources << " packets, at " << at;
          packet[at] ^= 1 << at % 8;
        }
      }
    }
  }
}

TEST_P(Scattered, PacketsDoNotPassAsAnotherLayerThoughTheyBringTheirOwnChecksum) {
  Received layer(random_bytes(300, 1), 100);
  ++layer.identity.layer;
  EXPECT_FALSE(layer.verify(kernel()));
}

// Outcomes of stored runs with `corrupt` hang on this.
TEST_P(Scattered, APhoneChecksThePaddingFromVersion3) {
  for (const std::uint32_t version : {2U, 3U, 4U, std::uint32_t{kHeaderVersion}}) {
    const Received layer(Bytes(10), 64, version);
    layer.packets[0][63] = 1;
    EXPECT_EQ(layer.verify(kernel()).has_value(), version == 2) << version;
  }
}

}  // namespace
}  // namespace layercast
