// The header by which a packet describes itself.
#pragma once

#include <cstdint>
#include <optional>

#include "core/base/bytes.h"
#include "core/coding/layer_checksum.h"
#include "core/coding/plan.h"
#include "core/coding/rows/coefficients.h"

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
  std::uint8_t mode = 0;
  std::uint16_t packet_bytes = 0;  // Of each of the layer's payloads.
  PlanDigest plan = 0;
  LayerContent content;
  Layering layering;
  RepairParameters repair;
  PacketRole role;
  std::uint8_t version = kHeaderVersion;
  // Only in version 3: whether it is the layer's last packet, and the last of its source packets.
  bool ends_layer = false;
  bool ends_sources = false;

  std::uint32_t source_packets() const { return divide_up(content.bytes, packet_bytes); }
  LayerIdentity identity() const {
    return {version, repair.seed, run, segment, layer, content.bytes, packet_bytes};
  }
  bool operator==(const PacketHeader&) const = default;
};

// The rest of a header is a check of these.
inline constexpr std::size_t kCheckedHeaderBytes = 61;

// Fills the first kHeaderBytes of `packet`.
void write_header(const PacketHeader& header, ByteSpan packet);

// Nothing unless `packet` starts with a well-formed header and the whole payload that it names.
// One that is damaged or half overwritten fails its own check, and is not well-formed.
std::optional<PacketHeader> parse_header(ByteView packet);

}  // namespace layercast::inline coding
