#include "core/coding/header/trailer.h"

#include <array>
#include <bit>

namespace layercast::inline coding {
namespace {

struct [[gnu::packed]] Wire {
  std::uint32_t bytes;
  std::uint64_t checksum_low;
  std::uint64_t checksum_high;
  std::uint64_t plan;
};
static_assert(std::endian::native == std::endian::little);

using WireBytes = std::array<std::uint8_t, kTrailerBytes>;

}  // namespace

void write_trailer(const Trailer& trailer, std::span<const PacketOut> sources,
                   std::size_t video_bytes) {
  const auto& [bytes, sum] = trailer.content;
  const auto wire = std::bit_cast<WireBytes>(Wire{bytes, sum.low, sum.high, trailer.plan});
  const std::size_t share = trailer_share(sources.size());
  for (std::size_t at = 0; at < share * sources.size(); ++at)
    sources[at / share][video_bytes + at % share] = at < wire.size() ? wire[at] : 0;
}

std::optional<Trailer> read_trailer(std::span<const PacketIn> sources, std::size_t video_bytes) {
  const std::size_t share = trailer_share(sources.size());
  if (share == 0 || video_bytes == 0) return std::nullopt;
  WireBytes bytes;
  for (std::size_t at = 0; at < bytes.size(); ++at)
    bytes[at] = sources[at / share][video_bytes + at % share];
  const auto wire = std::bit_cast<Wire>(bytes);
  if (divide_up(wire.bytes, video_bytes) != sources.size()) return std::nullopt;
  return Trailer{{wire.bytes, {wire.checksum_low, wire.checksum_high}}, wire.plan};
}

}  // namespace layercast::inline coding
