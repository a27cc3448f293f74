#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/api/layer_assembler.h"
#include "layercast/decoder.h"

namespace layercast::inline api {

// Gathers one segment's packets, and gives each layer once, after those below it.
class SegmentAssembler {
 public:
  // Takes the segment to have this packet's plan, without adding the packet.
  explicit SegmentAssembler(const PacketHeader& header);

  bool matches(const PacketHeader& header) const;
  // For a packet that matches.
  bool needs(const PacketHeader& header) const;

  // The packet must match and be needed.
  std::vector<DecodedLayer> add(const PacketHeader& header, ByteView payload, Decoder& decoder);

 private:
  struct Layer {
    std::optional<LayerAssembler> packets;  // From its first packet until it is whole.
    std::optional<Bytes> bytes;             // From then on, but emptied once given.
  };

  PlanDigest plan_;
  Layering layering_;
  std::vector<Layer> layers_;
  std::uint32_t given_ = 0;
};

}  // namespace layercast::inline api
