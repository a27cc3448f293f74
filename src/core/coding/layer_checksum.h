// What a phone verifies a layer by: the keyed hash of field/hash/line_hash.h over its source
// packets, plus a mask that tells which layer it is. ChaCha20 draws the key and the mask. The hash
// takes in the trailer too, with zeros for the checksum itself.
//
// Wrong bytes pass with a chance of at most 2^-64 + 2^-117, whatever is wrong with them. Bytes
// taken for another run, segment, layer or shape pass with one of 2^-128. That takes ChaCha20's
// output as random, and the damage as done without regard to the key. Any receiver can draw the
// key, so this stops no forger.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "core/base/bytes.h"
#include "core/coding/checksum.h"
#include "core/coding/header/trailer.h"
#include "core/field/strips.h"

namespace layercast::inline coding {

// All that a phone knows of a layer before it has decoded it.
struct LayerIdentity {
  std::uint32_t header_version = 0;
  std::uint32_t seed = 0;  // That of its rows.
  std::uint64_t run = 0;
  std::uint32_t segment = 0;
  std::uint32_t layer = 0;  // From 1.
  std::uint32_t source_packets = 0;
  std::uint32_t packet_bytes = 0;  // Of video.
  LayerContent stored_content;     // Only under a stored plan, whose headers tell it.

  // With the trailer's share.
  std::uint32_t payload_bytes() const {
    return has_trailer(header_version) ? coding::payload_bytes(packet_bytes, source_packets)
                                       : packet_bytes;
  }
  bool operator==(const LayerIdentity&) const = default;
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
  // What one phone has found in the strips so far.
  struct Progress {
    HashState hash{};
    Trailer trailer{};
  };

  LayerChecksum() = default;
  explicit LayerChecksum(const LayerIdentity& identity);

  // The layer must need just the identity's source packets.
  Checksum of(ByteView layer) const;

  // The layer's length, if these source packets have the checksum that they carry.
  std::optional<std::uint32_t> verify(std::span<const PacketIn> sources, const Kernel& kernel,
                                      Strips& strips) const;

  // Whether a phone can hash each strip as it recovers it. Under a stored plan it cannot.
  bool takes_strips() const { return has_trailer(identity_.header_version); }
  // The next strip of each source packet.
  // It also does the sums `beside` on that strip, which must leave those places alone.
  void add(const Strip& strip, std::span<const Place> sources, const Kernel& kernel,
           Progress& progress, const Sums& beside = {}) const;
  // As verify(), after the last strip.
  std::optional<std::uint32_t> verify(const Kernel& kernel, const Progress& progress) const;

 private:
  void absorb(const Strip& strip, std::span<const Place> sources, const Kernel& kernel,
              HashState& hash, const Sums& beside) const;
  bool absorb_only_shares(const Strip& line, std::span<const Place> sources, const Kernel& kernel,
                          HashState& hash) const;
  void split_key();
  Progress take_in(std::span<const PacketIn> sources, const Kernel& kernel, Strips& strips) const;
  Checksum finish(const Kernel& kernel, const HashState& state) const;

  struct Spot {
    std::uint32_t packet;
    std::uint32_t at;
  };

  std::array<Spot, kTrailerBytes> trailer_spots_{};
  HashKey key_;
  // Where the last line has no video: the key of the packets that have some of the trailer, and
  // what such a line of all others adds to each lane, if it is zeros as it should be.
  std::optional<HashKey> trailer_key_;
  HashLane of_empty_shares_{};
  HashLane mask_{};
  LayerIdentity identity_;
};

}  // namespace layercast::inline coding
