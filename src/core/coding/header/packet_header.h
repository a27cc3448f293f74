// The header on air: what a phone needs before it can decode, and no more. The run, the seed and
// the version are announced beforehand. The payload's length is the datagram's. The rest is in the
// layer's trailer (trailer.h).
#pragma once

#include <cstdint>
#include <optional>

#include "core/base/bytes.h"
#include "core/coding/header/sizes.h"
#include "core/coding/plan.h"

namespace layercast::inline coding {

inline constexpr int kPhaseBits = 10;
inline constexpr int kPlanTagBits = 14;

// The shape of the whole segment. Every packet tells it, because an empty layer has no packets.
struct Layering {
  std::uint8_t layers = 0;
  std::uint16_t empty = 0;  // Bit 0 is the base.

  bool is_empty(std::uint32_t layer) const { return (empty >> (layer - 1) & 1) != 0; }
  bool operator==(const Layering&) const = default;
};

struct PacketHeader {
  std::uint32_t segment = 0;
  Layering layering;
  std::uint16_t plan_tag = 0;  // By tag_of().
  std::uint8_t layer = 0;      // From 1.
  std::uint32_t source_packets = 0;
  CodeRows rows;
  PacketRole role;
  std::uint16_t phase = 0;  // By phase_of().

  bool operator==(const PacketHeader&) const = default;
};

// Two plans have the same tag with a chance of 2^-14.
constexpr std::uint16_t tag_of(PlanDigest plan) { return plan % (1U << kPlanTagBits); }

// Which 1,024th of its block a slot is in.
constexpr std::uint16_t phase_of(std::uint64_t slot, std::uint32_t budget) {
  return (slot << kPhaseBits) / budget;
}

// Exactly the packet's slot up to a budget of 1,024, and never a later one.
constexpr std::uint32_t first_slot_in(std::uint64_t phase, std::uint32_t budget) {
  return divide_up(phase * budget, 1U << kPhaseBits);
}

// What all the headers of a layer, from 1, have in common.
PacketHeader header_of(const Plan& plan, PlanDigest digest, std::uint32_t layer);

// Whether its layer and its row exist.
bool names_a_packet(const PacketHeader& header);
// Whether it does, and every field fits.
bool is_well_formed(const PacketHeader& header);

// The header must be well-formed. Fills the first kPacketHeaderBytes of `packet`.
void write_header(const PacketHeader& header, ByteSpan packet);

// Nothing unless `packet` starts with a well-formed header. It has no check of its own: damage is
// for the signature or the layer's checksum to find.
std::optional<PacketHeader> parse_header(ByteView packet);

}  // namespace layercast::inline coding
