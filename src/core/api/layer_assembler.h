#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "core/api/signature.h"
#include "core/base/bytes.h"
#include "core/coding/decoder.h"

namespace layercast::inline api {

// Gathers one layer's packets, and hands them to the phones' decoder once they may be enough.
class LayerAssembler {
 public:
  // Takes the layer to be as this packet describes it, without adding the packet.
  explicit LayerAssembler(const ParsedDatagram& packet);

  bool matches(const ParsedDatagram& packet) const;
  bool has(const PacketHeader& header) const;
  std::size_t held_bytes() const;

  // The packet must match and be new. Gives the layer if it is now whole and has its checksum, and
  // its signature where layers have those.
  std::optional<Bytes> add(const Announcement& announcement, const ParsedDatagram& packet,
                           Decoder& decoder);

 private:
  std::optional<Bytes> decode(const Announcement& announcement, std::size_t lines,
                              Decoder& decoder);
  std::optional<Bytes> verified(const Announcement& announcement,
                                std::span<const PacketIn> sources) const;
  std::uint32_t seed(const Announcement& announcement) const;

  PacketHeader first_;
  std::uint32_t video_bytes_;
  // A packet adds at most 1 to the rank, so it is no use to try before this many more have come.
  std::size_t shortfall_;
  std::map<PacketRole, AlignedBytes> payloads_;
};

}  // namespace layercast::inline api
