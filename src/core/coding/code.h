// The codes that a layer can be sent in. Each is a pair of types, in a file of its own.
//
// The code is what a plan holds:
//
//   fits(size)               whether it exists for these counts
//   role_of(size, number)    what each packet carries
//   rows()                   the other type
//   cost(hearing)            a phone's work
//   as_random()              the random code whose rank gives its odds, unless it has:
//   failure(K, spare)        a law that only counts the packets heard
//   resized(size)            with a law: the code of its kind for other counts, if there is one
//
// Its rows are what one header tells, which is all that a phone may know:
//
//   has(role, K)             whether such a packet can exist
//   draw(seed, role, row)    the factors of a row that is no XOR row
//   draw_xor(...), weight    the source packets of XOR rows, if it has any
//   solve(solvers, rows)     recovers the lost packets
#pragma once

#include <cstdint>
#include <span>
#include <variant>
#include <vector>

#include "core/coding/codes/random_code.h"
#include "core/coding/codes/shuffled_code.h"
#include "core/coding/stored/drawn_code.h"
#include "core/coding/stored/grouped_code.h"
#include "core/coding/stored/round_code.h"

namespace layercast::inline coding {

// The default is dense and systematic.
using LayerCode = std::variant<RandomCode, ShuffledCode, DrawnCode, RoundCode, GroupedCode>;
using CodeRows = std::variant<RandomRows, ShuffledRows, DrawnRows, RoundRows, GroupedRows>;

// The lightest shuffled code for these counts that wastes no more, or else the default.
LayerCode shuffled_code(std::uint32_t source_packets, std::uint32_t packets,
                        double most_waste = kUsualWaste);

// Whether only the plans of earlier releases have it.
inline bool is_retired(const LayerCode& code) {
  return !std::holds_alternative<RandomCode>(code) && !std::holds_alternative<ShuffledCode>(code);
}

struct LayerAllocation {
  std::uint32_t source_packets = 0;
  std::uint32_t packets = 0;
  LayerCode code;
  // Among the scenario's transmission modes, from 0.
  std::uint8_t mode = 0;

  bool is_valid() const;
  // The same packets for another number of sources. With fewer, no count heard has worse odds.
  LayerAllocation with_sources(std::uint32_t sources) const;

  // For number < packets, in a valid code, and before any shuffle.
  PacketRole role_of(std::uint32_t number) const;
  // In the order of the layer's slots. The seed is that of its repair_parameters().
  std::vector<PacketRole> roles_on_air(std::uint32_t seed) const;

  // Whether its odds hang only on how many packets a phone heard. If so, failure_by_count() bounds
  // them, given how many that is beyond the source packets. If not, they are those of the rank of
  // as_random(), as which rounds and groups are judged too.
  bool has_count_law() const;
  double failure_by_count(std::int64_t spare) const;
  RandomCode as_random() const;

  bool operator==(const LayerAllocation&) const = default;
};

// What the repair packets of one layer in one segment have in common.
struct RepairParameters {
  std::uint32_t seed = 0;
  CodeRows rows;

  bool has(PacketRole role, std::uint32_t sources) const;
  // Whether every repair packet is a dense row.
  bool is_dense() const;
  // One factor for each source packet, of a global or a local row.
  void draw(PacketRole role, ByteSpan row) const;

  // The most source packets in an XOR row, or 0 if the code has none.
  std::uint32_t weight() const;
  // Makes `columns` those of the XOR rows of these numbers, weight() for each. One that is past the
  // last source packet stands for none.
  void draw_xor(std::uint32_t sources, std::span<const std::uint32_t> numbers,
                std::vector<std::uint32_t>& columns) const;

  bool operator==(const RepairParameters&) const = default;
};

// These take a plan's seed.
std::uint32_t seed_of_layer(std::uint64_t seed, std::uint32_t segment, std::uint32_t layer);
RepairParameters repair_parameters(const LayerCode& code, std::uint64_t seed, std::uint32_t segment,
                                   std::uint32_t layer);

}  // namespace layercast::inline coding
