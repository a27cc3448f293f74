#pragma once

#include <cstdint>
#include <span>

#include "core/base/bytes.h"
#include "core/field/strips.h"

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

  Bytes joined() const;
};

// The layer_checksum() of the current version, a strip at a time.
class StripChecksum {
 public:
  explicit StripChecksum(const Kernel& kernel);

  // The next strip of each source packet.
  void add(PacketIn base, std::span<const Place> sources, std::size_t lines);
  // Gives the checksum, and starts afresh.
  Checksum finish();

 private:
  const Kernel* kernel_;
  HashState state_;
  std::size_t stripes_ = 0;
};

// The same as layer_checksum(layer.joined(), ...), with no copy of the whole in the current
// version.
Checksum layer_checksum(const ScatteredBytes& layer, std::uint32_t coding_version,
                        const Kernel& kernel, Strips& strips);

}  // namespace layercast::inline coding
