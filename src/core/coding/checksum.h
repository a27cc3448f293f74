#pragma once

#include <cstdint>
#include <span>

#include "core/base/bytes.h"
#include "core/field/kernel.h"

namespace layercast::inline coding {

// XXH3-128.
struct Checksum {
  std::uint64_t low = 0;
  std::uint64_t high = 0;

  bool operator==(const Checksum&) const = default;
};

Checksum checksum(ByteView bytes);

// From coding version 3, a layer is hashed in the order in which phones recover it: the first 64
// bytes of every source packet, then the next 64 of each, and so on, with zeros where a packet has
// ended. Then come 256 more zeros, so that XXH3 treats all of the layer alike, however short.
// Earlier versions hash the bytes as they are.
Checksum layer_checksum(ByteView layer, std::uint32_t packet_bytes, std::uint32_t coding_version);

// A layer that lies in memory as packets, each anywhere. The last may be only partly filled.
struct ScatteredBytes {
  std::span<const PacketIn> packets;
  std::size_t packet_bytes = 0;
  std::size_t size = 0;

  // Fills `out` with the bytes from offset `from` on.
  void copy(std::size_t from, ByteSpan out) const;
  Bytes joined() const;
};

// The same as checksum(bytes.joined()), without the copy, and in as many steps as the caller likes.
class ScatteredChecksum {
 public:
  ScatteredChecksum(const ScatteredBytes& bytes, const Kernel& kernel);

  const ScatteredBytes& bytes() const { return bytes_; }

  // Hashes up to this many more of XXH3's blocks of 1,024 bytes. False once none is left.
  bool advance(std::size_t blocks);

  // Hashes all that is left.
  Checksum finish();

 private:
  bool suits_kernel() const;

  ScatteredBytes bytes_;
  const Kernel* kernel_;
  std::size_t stripes_;  // For the kernel to hash: all but the last.
  std::size_t stripes_done_ = 0;
  HashLanes lanes_;
};

}  // namespace layercast::inline coding
