// The shuffled code: a sparse code whose odds depend only on how many packets a phone heard.
//
//   K source packets   [ 1 . . . . . . . . . ]
//   P dense rows       [ random over GF(256) ]
//   the other rows     [ . 1 . . 1 1 . . 1 . ]   each the XOR of w sources, drawn by itself
//
// All N packets go on air in a uniformly random order, fresh for each layer and segment. So the
// slots that a phone loses say nothing of which packets it loses.
// journal/decisions/shuffled-code.md has the proof of the law.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "core/coding/codes/random_code.h"

namespace layercast::inline coding {

// The law falls no further beyond this many spare packets.
inline constexpr std::uint32_t kLawSpare = 64;

struct ShuffledRows {
  std::uint16_t weight = 0;

  bool has(PacketRole role, std::uint32_t sources) const;
  void draw(std::uint32_t seed, PacketRole role, ByteSpan row) const;
  // Every set of `weight` source packets is as likely.
  void draw_xor(std::uint32_t seed, std::uint32_t sources, std::span<const std::uint32_t> numbers,
                std::span<std::uint32_t> columns) const;
  void solve(Solvers& solvers, RepairRows& rows) const;

  bool operator==(const ShuffledRows&) const = default;
};

struct ShuffledCode {
  std::uint32_t weight = 0;   // w
  std::uint32_t globals = 0;  // P
  // This grade has heavier XOR rows and more dense ones, for plans with no slot to spare.
  bool sturdy = false;

  // The code for exactly these counts: in any others its w and P may fail most of the time. There
  // is none where XOR rows have no room, nor beyond the sizes at which the rule was checked.
  static std::optional<ShuffledCode> of(LayerSize size, bool sturdy = false);

  bool fits(LayerSize size) const { return of(size, sturdy) == *this; }
  // The source packets, the dense rows and then the XOR rows. That is before the shuffle, so it
  // says nothing of any slot.
  PacketRole role_of(LayerSize size, std::uint32_t number) const;
  static void shuffle(std::uint32_t seed, std::span<PacketRole> roles);
  ShuffledRows rows() const { return {static_cast<std::uint16_t>(weight)}; }
  // It is dearest with no packet to spare.
  DecodeCost cost(const Hearing& hearing) const;
  RandomCode as_random() const { return {}; }

  // The law. With x packets heard beyond the K source packets, and y = min(x, 64), a layer fails
  // with a chance of at most
  //
  //   256^-y / 255 + (K / 1600) 0.75^y / (y + 2).
  //
  // For the sturdy grade the second term is a sixteenth of that.
  //
  // It holds for any losses that do not depend on the shuffle. It is a mean over the shuffle, so it
  // does not hold given the kinds of the packets lost.
  double failure(std::uint32_t source_packets, std::int64_t spare) const;

  bool operator==(const ShuffledCode&) const = default;
};

}  // namespace layercast::inline coding
