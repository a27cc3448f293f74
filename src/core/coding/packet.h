// The header by which a packet describes itself.
#pragma once

#include <cstdint>
#include <optional>

#include "core/base/bytes.h"
#include "core/coding/coefficients.h"
#include "core/coding/plan.h"

namespace layercast::inline coding {

// The shape of the whole segment. Every packet tells it, because an empty layer has no packets.
struct Layering {
  std::uint8_t layers = 0;
  std::uint16_t empty = 0;  // Bit 0 is the base.

  bool is_empty(std::uint32_t layer) const { return (empty >> (layer - 1) & 1) != 0; }
  bool operator==(const Layering&) const = default;
};

struct PacketHeader {
  RunId run = 0;
  std::uint32_t segment = 0;
  std::uint32_t slot = 0;
  std::uint8_t layer = 0;  // From 1.
  PlanDigest plan = 0;
  LayerContent content;
  Layering layering;
  RepairRecipe recipe;
  bool is_source = false;
  // Which source packet this is, or else its number among the layer's packets.
  std::uint32_t index = 0;

  bool operator==(const PacketHeader&) const = default;
};

// Fills the first kHeaderBytes of `packet`.
void write_header(const PacketHeader& header, ByteSpan packet);

// Nothing unless `packet` is a well-formed header followed by exactly `packet_bytes`. The header
// has a check of its own, so one that is damaged or half overwritten is not well-formed.
std::optional<PacketHeader> parse_header(ByteView packet, std::uint32_t packet_bytes);

}  // namespace layercast::inline coding
