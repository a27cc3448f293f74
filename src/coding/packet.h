// The header by which a packet describes itself.
#pragma once

#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "coding/plan.h"

namespace layercast {

struct PacketHeader {
  RunId run = 0;
  std::uint32_t segment = 0;
  std::uint32_t slot = 0;
  std::uint8_t layer = 0;
  PlanDigest plan = 0;
  LayerContent content;
};

// Nothing unless `packet` is a well-formed header followed by exactly `packet_bytes`.
std::optional<PacketHeader> parse_header(ByteView packet, std::uint32_t packet_bytes);

}  // namespace layercast
