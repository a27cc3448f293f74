#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/api/layer_assembler.h"
#include "core/scenario/ladder.h"
#include "layercast/decoder.h"

namespace layercast::inline api {

// Gathers one stream's packets of a segment. It gives each layer once, after those below it, and
// each rendition that is higher than all that it gave before.
class SegmentAssembler {
 public:
  // Takes the segment to have this packet's plan, without adding the packet. The ladder must lie
  // within the header's layers. Keeps a reference to the announcement.
  SegmentAssembler(const Announcement& announcement, const PacketHeader& header,
                   const Ladder& ladder);

  bool matches(const ParsedDatagram& packet) const;
  // For a packet that matches.
  bool needs(const PacketHeader& header) const;

  // The packet must match and be needed. If packets are signed, it must be.
  std::vector<DecodedLayer> add(const ParsedDatagram& packet, Decoder& decoder);

  // Of the layers that are not yet whole.
  std::size_t held_bytes() const;
  void forget_packets();

  // Whether a signature covers the segment's number and shape.
  bool is_vouched_for() const { return is_vouched_for_; }

 private:
  struct Layer {
    std::optional<LayerAssembler> packets;  // From its first packet until it is whole.
    std::optional<Bytes> bytes;             // From then on, but emptied once given.
  };

  // By its number in the plan.
  bool lacks(std::uint32_t layer) const;

  const Announcement& announcement_;
  bool is_vouched_for_;
  std::uint16_t plan_tag_;
  Layering layering_;
  Ladder ladder_;
  std::vector<Layer> layers_;  // Of all streams.
  std::uint32_t next_;         // The index of the lowest that may still be given.
};

}  // namespace layercast::inline api
