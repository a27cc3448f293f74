// XOR rows in rounds, which 0.4.0 and 0.5.0 sent.
//
// A round cuts the source packets into w contiguous blocks, and deals each block to the round's
// rows in a random order. A block that is one packet short leaves a row a gap.
#pragma once

#include <cstdint>
#include <span>

#include "core/coding/codes/random_code.h"

namespace layercast::inline coding {

// It bounds the memory that one header can ask of a decoder.
inline constexpr std::uint32_t kMaxXorRounds = 256;

struct RoundRows {
  std::uint16_t weight = 0;
  bool repeated = false;  // Whether source packets are sent again.

  bool has(PacketRole role, std::uint32_t sources) const;
  void draw(std::uint32_t seed, PacketRole role, ByteSpan row) const;
  // A gap reads as one past the last column.
  void draw_xor(std::uint32_t seed, std::uint32_t sources, std::span<const std::uint32_t> numbers,
                std::span<std::uint32_t> columns) const;
  void solve(Solvers& solvers, RepairRows& rows) const;

  bool operator==(const RoundRows&) const = default;
};

struct RoundCode {
  std::uint8_t copies = 1;
  std::uint32_t weight = 0;
  std::uint32_t globals = 0;

  // There is at least one copy, a weight of at most the source packets, and at most kMaxXorRounds.
  bool fits(LayerSize size) const;
  // The source packets are spaced evenly until half of the others are sent, so that a fade takes
  // some of each kind. Among the others the dense rows are evenly spaced. Between those come the
  // further copies, and then the XOR rows. Their rounds take turns, and each skips its first row:
  // whole rounds all sum to the same packet, so a second one would waste a row.
  PacketRole role_of(LayerSize size, std::uint32_t number) const;
  RoundRows rows() const { return {static_cast<std::uint16_t>(weight), copies > 1}; }
  DecodeCost cost(const Hearing& hearing) const;
  RandomCode as_random() const { return {.copies = copies}; }

  bool operator==(const RoundCode&) const = default;
};

}  // namespace layercast::inline coding
