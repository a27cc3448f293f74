#include "core/coding/header/trailer.h"

#include <bit>

namespace layercast::inline coding {
namespace {

struct [[gnu::packed]] Wire {
  std::uint64_t checksum_low;
  std::uint64_t checksum_high;
  std::uint32_t bytes;
};
static_assert(std::endian::native == std::endian::little);

}  // namespace

Trailer trailer_of(const LayerContent& content) {
  return std::bit_cast<Trailer>(Wire{content.checksum.low, content.checksum.high, content.bytes});
}

LayerContent content_in(const Trailer& trailer) {
  const auto wire = std::bit_cast<Wire>(trailer);
  return {wire.bytes, {wire.checksum_low, wire.checksum_high}};
}

void write_shares(ByteView bytes, std::span<const PacketOut> sources, std::size_t first) {
  for_each_spread_byte(
      bytes.size(), sources.size(), first,
      [&](std::size_t i, std::size_t packet, std::size_t at) { sources[packet][at] = bytes[i]; });
}

void read_shares(ByteSpan bytes, std::span<const PacketIn> sources, std::size_t first) {
  for_each_spread_byte(
      bytes.size(), sources.size(), first,
      [&](std::size_t i, std::size_t packet, std::size_t at) { bytes[i] = sources[packet][at]; });
}

}  // namespace layercast::inline coding
