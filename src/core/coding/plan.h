// A segment's plan: with the source, it fixes every byte that goes on air.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/coding/checksum.h"
#include "core/coding/code.h"
#include "core/coding/versions.h"

namespace layercast::inline coding {

inline constexpr std::uint32_t kMaxLayers = 16;
inline constexpr std::uint32_t kMaxSourcePackets = 1 << 20;  // In one layer.
// What today's header has for K and for a row's number. They limit a layer that has any packets.
inline constexpr int kSourcePacketsBits = 14;
inline constexpr int kRowIndexBits = 18;
inline constexpr std::uint32_t kMaxPlanModes = 16;

using RunId = std::uint64_t;
using PlanDigest = std::uint64_t;

struct Allocation {
  std::vector<LayerAllocation> layers;
  // The layer of each slot, from 1, with 0 for an idle slot. A layer's packets are numbered in
  // the order of their slots.
  std::vector<std::uint8_t> schedule;

  bool operator==(const Allocation&) const = default;
};

struct LayerContent {
  std::uint32_t bytes = 0;
  Checksum checksum;  // By LayerChecksum.

  bool operator==(const LayerContent&) const = default;
};

struct Plan {
  RunId run = 0;
  std::uint32_t segment = 0;
  std::uint32_t coding_version = kCodingVersion;
  std::uint32_t packet_bytes = 0;  // The most video that a slot can carry.
  // Coefficients are a pure function of this seed, the segment, the layer and the packet's number.
  std::uint64_t seed = 0;
  Allocation allocation;
  std::vector<LayerContent> contents;
  // For each group, the share of its judged phones that should reach the target. Never on air.
  std::vector<double> predicted;
  // The same for each transmission mode. Empty if there is only mode 0, of `packet_bytes`.
  std::vector<std::uint32_t> mode_bytes;

  std::uint32_t packet_bytes_of(const LayerAllocation& layer) const {
    return mode_bytes.empty() ? packet_bytes : mode_bytes[layer.mode];
  }
  bool operator==(const Plan&) const = default;
};

std::uint64_t source_packets_in(std::span<const LayerAllocation> layers);

// How many layers, from the base up, have at least as many packets as source packets. The others
// are shed: no phone can get them.
std::uint32_t layers_sent(const Allocation& allocation);

// Whether the parts agree: a content for each layer, as many source packets as its bytes need, as
// many slots as it has packets, and a code and a mode that exist.
bool is_consistent(const Plan& plan);

// The plan as it is stored. Equal plans give equal bytes.
std::string serialize(const Plan& plan);

// Throws BadInput unless the bytes are a whole, consistent plan in a known format.
Plan parse_plan(std::string_view bytes);

// The low 64 bits of the XXH3-128 of the stored plan.
PlanDigest digest(const Plan& plan);

}  // namespace layercast::inline coding
