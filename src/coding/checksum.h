#pragma once

#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "field/kernel.h"

namespace layercast {

// XXH3-128.
struct Checksum {
  std::uint64_t low = 0;
  std::uint64_t high = 0;

  bool operator==(const Checksum&) const = default;
};

Checksum checksum(ByteView bytes);

// A layer that lies in memory as packets, each anywhere. The last may be only partly filled.
struct ScatteredBytes {
  std::span<const PacketIn> packets;
  std::size_t packet_bytes = 0;
  std::size_t size = 0;

  // Fills `out` with the bytes from offset `from` on.
  void copy(std::size_t from, ByteSpan out) const;
  Bytes joined() const;
};

// The same as checksum(bytes.joined()), without the copy.
Checksum checksum(const ScatteredBytes& bytes, const Kernel& kernel);

}  // namespace layercast
