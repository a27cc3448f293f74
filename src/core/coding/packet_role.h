#pragma once

#include <compare>
#include <cstdint>

namespace layercast::inline coding {

// A global row has a factor for every source packet. Only stored plans have local rows.
enum class PacketKind : std::uint8_t { kSource, kLocal, kGlobal, kXor };

// What one of a layer's packets carries.
struct PacketRole {
  PacketKind kind = PacketKind::kGlobal;
  // Which of the layer's source packets, XOR rows or local rows, or for a global row the packet's
  // number in the layer.
  std::uint32_t index = 0;

  auto operator<=>(const PacketRole&) const = default;
};

// A layer's K and N.
struct LayerSize {
  std::uint32_t source_packets = 0;
  std::uint32_t packets = 0;
};

}  // namespace layercast::inline coding
