#include "core/coding/stored/xxh3_checksum.h"

#include <algorithm>

namespace layercast::inline coding {

Checksum xxh3_checksum(ByteView layer, std::uint32_t packet_bytes, std::uint32_t header_version) {
  if (header_version < 3) return checksum(layer);
  constexpr std::size_t kStripeBytes = 64;
  constexpr std::size_t kTrailerBytes = 256;
  const std::size_t packets = divide_up(layer.size(), packet_bytes);
  Bytes ordered(packets * round_up(packet_bytes, kStripeBytes) + kTrailerBytes);
  for (std::size_t packet = 0; packet < packets; ++packet) {
    const std::size_t size = std::min<std::size_t>(packet_bytes, layer.size());
    for (std::size_t at = 0; at < size; at += kStripeBytes) {
      std::copy_n(&layer[at], std::min(kStripeBytes, size - at),
                  &ordered[at * packets + packet * kStripeBytes]);
    }
    layer = layer.subspan(size);
  }
  return checksum(ordered);
}

}  // namespace layercast::inline coding
