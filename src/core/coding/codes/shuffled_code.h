// The shuffled code: a sparse code whose odds depend only on how many packets a phone heard.
//
//   K source packets   [ 1 . . . . . . . . . ]
//   P dense rows       [ random over GF(256) ]
//   the other rows     [ . 1 . . 1 . . . 1 . ]   each the XOR of w sources, dealt from a
//                      [ 1 . . 1 . . 1 . . . ]   shuffled deck of all K until that runs low
//
// Dealing spreads the sources evenly over the rows, so that hardly any is in no row that was heard.
// All N packets go on air in a uniformly random order, fresh for each layer and segment. So the
// slots that a phone loses say nothing of which packets it loses.
// journal/decisions/dealt-rows.md proves a bound for any layer. That the law lies above it is
// checked on a grid of layers.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "core/coding/codes/random_code.h"

namespace layercast::inline coding {

// The law falls no further beyond this many spare packets.
inline constexpr std::uint32_t kLawSpare = 64;
// About what the planner gives a layer that is near its limits.
inline constexpr double kUsualWaste = 0.2;

// At least half a row stays undealt, or else any two whole decks would have the same sum.
std::uint32_t rows_in_deck(std::uint32_t sources, std::uint32_t weight);

struct ShuffledRows {
  std::uint16_t weight = 0;

  bool has(PacketRole role, std::uint32_t sources) const;
  void draw(std::uint32_t seed, PacketRole role, ByteSpan row) const;
  // Every order of a deck is as likely, and decks are independent.
  void draw_xor(std::uint32_t seed, std::uint32_t sources, std::span<const std::uint32_t> numbers,
                std::span<std::uint32_t> columns) const;
  void solve(Solvers& solvers, RepairRows& rows) const;

  bool operator==(const ShuffledRows&) const = default;
};

// What does not depend on how the XOR rows are drawn.
struct ShuffledPackets {
  std::uint32_t weight = 0;   // w
  std::uint32_t globals = 0;  // P

  // The source packets, the dense rows and then the XOR rows. That is before the shuffle, so it
  // says nothing of any slot.
  PacketRole role_of(LayerSize size, std::uint32_t number) const;
  static void shuffle(std::uint32_t seed, std::span<PacketRole> roles);
  // It is dearest with no packet to spare.
  DecodeCost cost(const Hearing& hearing) const;
  RandomCode as_random() const { return {}; }

  bool operator==(const ShuffledPackets&) const = default;
};

struct ShuffledCode : ShuffledPackets {
  // The law's scale. An XOR row with no lost source in it is wasted, so it rises as w falls. Below
  // 1 it is about the chance that K packets are too few.
  double waste = 0;

  // The lightest that wastes no more. It is for exactly these counts: in any others its w and P may
  // fail most of the time.
  static std::optional<ShuffledCode> of(LayerSize size, double most_waste = kUsualWaste);

  bool fits(LayerSize size) const;
  std::optional<ShuffledCode> resized(LayerSize size) const { return of(size, waste); }
  ShuffledRows rows() const { return {static_cast<std::uint16_t>(weight)}; }

  // The law. With x packets heard beyond the K source packets, and y = min(x, 64), a layer fails
  // with a chance of at most this, where s(y) = 0.75^y / (y + 1) and the tail is the rule's:
  //
  //   256^-y / 255 + waste s(y) + (tail - waste) s(max(y, 11)).
  //
  // It holds for any losses that do not depend on the shuffle. It is a mean over the shuffle, so it
  // does not hold given the kinds of the packets lost.
  double failure(std::uint32_t source_packets, std::int64_t spare) const;

  bool operator==(const ShuffledCode&) const = default;
};

}  // namespace layercast::inline coding
