// A header of 16 bytes: what a phone needs before it can decode, and no more. The run, the seed and
// the version are announced beforehand. The payload's length is the datagram's. The rest is in the
// layer's trailer (trailer.h).
#pragma once

#include <cstdint>
#include <optional>

#include "core/base/bytes.h"
#include "core/coding/plan.h"

namespace layercast::inline coding {

inline constexpr std::size_t kLeanHeaderBytes = 16;

inline constexpr int kSourcePacketsBits = 14;
inline constexpr int kRowIndexBits = 18;
inline constexpr int kPhaseBits = 10;
inline constexpr int kPlanTagBits = 14;

struct LeanHeader {
  std::uint32_t segment = 0;
  std::uint16_t empty_layers = 0;  // Bit 0 is the base.
  std::uint8_t layer = 0;          // From 1.
  std::uint16_t source_packets = 0;
  CodeRows rows;
  PacketRole role;
  std::uint16_t phase = 0;     // By phase_of().
  std::uint16_t plan_tag = 0;  // By tag_of().

  bool operator==(const LeanHeader&) const = default;
};

// Two plans have the same tag with a chance of 2^-14. Their trailers then tell them apart.
constexpr std::uint16_t tag_of(PlanDigest plan) { return plan % (1U << kPlanTagBits); }

// Which 1,024th of its block a slot is in.
constexpr std::uint16_t phase_of(std::uint64_t slot, std::uint32_t budget) {
  return (slot << kPhaseBits) / budget;
}

// Exactly the packet's slot up to a budget of 1,024, and never an earlier one.
constexpr std::uint32_t last_slot_in(std::uint64_t phase, std::uint32_t budget) {
  return ((phase + 1) * budget - 1) >> kPhaseBits;
}

// Whether it names a packet that can exist, and every field fits.
bool is_well_formed(const LeanHeader& header);

// The header must be well-formed. Fills the first kLeanHeaderBytes of `packet`.
void write_lean_header(const LeanHeader& header, ByteSpan packet);

// Nothing unless `packet` starts with a well-formed header. It has no check of its own: damage is
// for the signature or the layer's checksum to find.
std::optional<LeanHeader> parse_lean_header(ByteView packet);

}  // namespace layercast::inline coding
