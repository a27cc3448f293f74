// What a phone verifies a layer by: the keyed hash of field/hash/line_hash.h over its source
// packets, plus a mask that tells which layer it is. ChaCha20 draws the key and the mask.
//
// Wrong bytes pass with a chance of at most 2^-64 + 2^-117, whatever is wrong with them. Bytes
// taken for another run, segment, layer or length pass with one of 2^-128. That takes ChaCha20's
// output as random, and the damage as done without regard to the key. Any header tells the key, so
// this stops no forger.
#pragma once

#include <cstdint>
#include <span>

#include "core/base/bytes.h"
#include "core/coding/checksum.h"
#include "core/field/strips.h"

namespace layercast::inline coding {

// All that a layer's checksum depends on besides its bytes. Each of its headers tells this.
struct LayerIdentity {
  std::uint32_t header_version = 0;
  std::uint32_t seed = 0;  // That of its rows.
  std::uint64_t run = 0;
  std::uint32_t segment = 0;
  std::uint32_t layer = 0;  // From 1.
  std::uint32_t bytes = 0;
  std::uint32_t packet_bytes = 0;
};

// A layer that lies in memory as packets, each anywhere. The last may be only partly filled.
struct ScatteredBytes {
  std::span<const PacketIn> packets;
  std::size_t packet_bytes = 0;
  std::size_t size = 0;

  Bytes joined() const;
};

// Holds only what follows from the identity, so phones may share it.
class LayerChecksum {
 public:
  LayerChecksum() = default;
  explicit LayerChecksum(const LayerIdentity& identity);

  Checksum of(ByteView layer) const;
  // The same, if the last source packet is filled up with zeros.
  Checksum of(std::span<const PacketIn> sources, const Kernel& kernel, Strips& strips) const;

  // Whether a phone can hash each strip as it recovers it. Under a stored plan it cannot.
  bool takes_strips() const;
  // The next strip of each source packet.
  void add(const Strip& strip, std::span<const Place> sources, const Kernel& kernel,
           HashState& state) const;
  Checksum finish(const Kernel& kernel, const HashState& state) const;

 private:
  HashKey key_;
  HashLane mask_{};
  LayerIdentity identity_;
};

}  // namespace layercast::inline coding
