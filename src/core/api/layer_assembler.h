#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "core/base/bytes.h"
#include "core/coding/decoder.h"
#include "core/coding/packet.h"

namespace layercast::inline api {

// Gathers one layer's packets, and hands them to the phones' decoder once they may be enough.
class LayerAssembler {
 public:
  // Takes the layer to be as this packet describes it, without adding the packet.
  explicit LayerAssembler(const PacketHeader& header);

  bool matches(const PacketHeader& header) const;
  bool has(const PacketHeader& header) const;

  // The packet must match and be new. Gives the layer if it is now whole and has its checksum.
  std::optional<Bytes> add(const PacketHeader& header, ByteView payload, Decoder& decoder);

 private:
  std::optional<Bytes> decode(Decoder& decoder);

  PacketHeader first_;
  // A packet adds at most 1 to the rank, so it is no use to try before this many more have come.
  std::size_t shortfall_;
  std::map<PacketRole, AlignedBytes> payloads_;
};

}  // namespace layercast::inline api
