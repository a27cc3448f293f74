// What a phone needs only once it has decoded a layer travels in the layer's coded bytes. Each
// source packet has an equal share of it behind its video, so K stays as it is.
//
//   packet 0   [ video                 | checksum          ]
//   packet 1   [ video                 | checksum          ]
//   packet 2   [ video       0 0 0 0 0 | checksum length 0 ]
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "core/base/bytes.h"
#include "core/coding/header/sizes.h"
#include "core/coding/plan.h"
#include "core/field/kernel.h"

namespace layercast::inline coding {

// It starts with the checksum.
using Trailer = std::array<std::uint8_t, kTrailerBytes>;

Trailer trailer_of(const LayerContent& content);
LayerContent content_in(const Trailer& trailer);

// Calls `use(i, packet, at)` for each of so many spread bytes, with its place. The shares start at
// `first` in their packets.
void for_each_spread_byte(std::size_t bytes, std::size_t source_packets, std::size_t first,
                          const auto& use) {
  const std::size_t end = first + share_bytes(bytes, source_packets);
  for (std::size_t i = 0, packet = 0; i < bytes && packet < source_packets; ++packet) {
    for (std::size_t at = first; i < bytes && at < end; ++at) use(i++, packet, at);
  }
}

void write_shares(ByteView bytes, std::span<const PacketOut> sources, std::size_t first);
void read_shares(ByteSpan bytes, std::span<const PacketIn> sources, std::size_t first);

}  // namespace layercast::inline coding
