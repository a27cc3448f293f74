#include "core/coding/packet.h"

#include <bit>
#include <cstddef>
#include <cstring>

#include "core/base/error.h"
#include "core/coding/air.h"

namespace layercast::inline coding {
namespace {

enum Flags : std::uint8_t { kSource = 1, kBinary = 2 };

// The header as it is on air: little-endian, in this order, with no gaps. `check` is the low 32
// bits of the XXH3-128 of the bytes before it.
struct Wire {
  std::uint8_t version;
  std::uint8_t flags;
  std::uint8_t layer;
  std::uint8_t layers;
  std::uint16_t empty_layers;
  std::uint16_t density;
  std::uint64_t run;
  std::uint32_t segment;
  std::uint32_t slot;
  std::uint64_t plan;
  std::uint64_t checksum_low;
  std::uint64_t checksum_high;
  std::uint32_t layer_bytes;
  std::uint32_t seed;
  std::uint32_t index;
  std::uint32_t check;
};
static_assert(sizeof(Wire) == kHeaderBytes && std::endian::native == std::endian::little);

std::uint32_t check_of(const Wire& wire) {
  return checksum({reinterpret_cast<const std::uint8_t*>(&wire), offsetof(Wire, check)}).low;
}

bool is_well_formed(const Wire& wire, std::uint32_t packet_bytes) {
  if (wire.version != kCodingVersion || wire.flags > (kSource | kBinary)) return false;
  if (wire.layer < 1 || wire.layer > wire.layers || wire.layers > kMaxLayers) return false;
  const Layering layering{wire.layers, wire.empty_layers};
  if (layering.is_empty(wire.layer) != (wire.layer_bytes == 0)) return false;
  if (wire.layer_bytes > std::uint64_t{kMaxSourcePackets} * packet_bytes) return false;
  const bool lies_in_layer = std::uint64_t{wire.index} * packet_bytes < wire.layer_bytes;
  return ((wire.flags & kSource) == 0 || lies_in_layer) && wire.check == check_of(wire);
}

}  // namespace

void write_header(const PacketHeader& header, ByteSpan packet) {
  ensure(packet.size() >= kHeaderBytes);
  Wire wire{
      .version = kCodingVersion,
      .flags = static_cast<std::uint8_t>((header.is_source ? kSource : 0) |
                                         (header.recipe.field == Field::kBinary ? kBinary : 0)),
      .layer = header.layer,
      .layers = header.layering.layers,
      .empty_layers = header.layering.empty,
      .density = header.recipe.density,
      .run = header.run,
      .segment = header.segment,
      .slot = header.slot,
      .plan = header.plan,
      .checksum_low = header.content.checksum.low,
      .checksum_high = header.content.checksum.high,
      .layer_bytes = header.content.bytes,
      .seed = header.recipe.seed,
      .index = header.index,
  };
  wire.check = check_of(wire);
  std::memcpy(packet.data(), &wire, sizeof wire);
}

std::optional<PacketHeader> parse_header(ByteView packet, std::uint32_t packet_bytes) {
  if (packet_bytes == 0 || packet.size() != kHeaderBytes + packet_bytes) return std::nullopt;
  Wire wire;
  std::memcpy(&wire, packet.data(), sizeof wire);
  if (!is_well_formed(wire, packet_bytes)) return std::nullopt;
  const Field field = (wire.flags & kBinary) != 0 ? Field::kBinary : Field::kBytes;
  return PacketHeader{
      .run = wire.run,
      .segment = wire.segment,
      .slot = wire.slot,
      .layer = wire.layer,
      .plan = wire.plan,
      .content = {wire.layer_bytes, {wire.checksum_low, wire.checksum_high}},
      .layering = {wire.layers, wire.empty_layers},
      .recipe = {wire.seed, field, wire.density},
      .is_source = (wire.flags & kSource) != 0,
      .index = wire.index,
  };
}

}  // namespace layercast::inline coding
