// The checksum of layers under stored plans. It misses some damage with a chance near 2^-34.
#pragma once

#include <cstdint>

#include "core/base/bytes.h"
#include "core/coding/checksum.h"

namespace layercast::inline coding {

// Version 2 of the header hashes the bytes as they are. Versions 3 and 4 hash the first 64 bytes of
// every source packet, then the next 64 of each, and so on, with zeros where a packet has ended,
// and then 256 more zeros.
Checksum xxh3_checksum(ByteView layer, std::uint32_t packet_bytes, std::uint32_t header_version);

// How much of its source packets a phone hashes. From version 3, that includes the last's padding.
constexpr std::size_t xxh3_checked_bytes(std::size_t layer_bytes, std::size_t packet_bytes,
                                         std::uint32_t header_version) {
  return header_version < 3 ? layer_bytes : round_up(layer_bytes, packet_bytes);
}

}  // namespace layercast::inline coding
