// The shuffled code of coding versions 4 and 5. Each of its XOR rows is drawn by itself, so they
// must be heavier than dealt ones. journal/decisions/shuffled-code.md has the proof of its law.
#pragma once

#include "core/coding/codes/shuffled_code.h"

namespace layercast::inline coding {

struct DrawnRows : ShuffledRows {
  // Every set of `weight` source packets is as likely.
  void draw_xor(std::uint32_t seed, std::uint32_t sources, std::span<const std::uint32_t> numbers,
                std::span<std::uint32_t> columns) const;
  void solve(Solvers& solvers, RepairRows& rows) const;

  bool operator==(const DrawnRows&) const = default;
};

struct DrawnCode : ShuffledPackets {
  // This grade has heavier XOR rows and more dense ones, for plans with no slot to spare.
  bool sturdy = false;

  static std::optional<DrawnCode> of(LayerSize size, bool sturdy = false);

  bool fits(LayerSize size) const { return of(size, sturdy) == *this; }
  std::optional<DrawnCode> resized(LayerSize size) const { return of(size, sturdy); }
  DrawnRows rows() const { return {{static_cast<std::uint16_t>(weight)}}; }
  // With y = min(spare, 64), it is 256^-y / 255 + (K / 1600) 0.75^y / (y + 2). For the sturdy grade
  // the second term is a sixteenth of that.
  double failure(std::uint32_t source_packets, std::int64_t spare) const;

  bool operator==(const DrawnCode&) const = default;
};

}  // namespace layercast::inline coding
