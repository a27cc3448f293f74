// A global row's coefficients, which follow from its header alone.
#pragma once

#include <cstdint>
#include <vector>

#include "core/base/bytes.h"
#include "core/coding/code.h"

namespace layercast::inline coding {

// What the repair packets of one layer in one segment have in common.
struct RepairParameters {
  static constexpr std::uint16_t kDense = 0;
  static constexpr double kDensityUnits = 1 << 16;

  std::uint32_t seed = 0;
  Field field = Field::kBytes;
  // The chance that a coefficient is not zero, in 65,536ths, or kDense.
  std::uint16_t density = kDense;
  std::uint16_t groups = 1;
  std::uint16_t weight = 0;
  bool repeated = false;  // Whether source packets are sent again after repair packets.
  bool shuffled = false;

  // Whether every repair packet is a dense row.
  bool is_dense() const { return density == kDense && groups == 1 && weight == 0; }
  bool has_rounds() const { return weight > 0 && !shuffled; }
  bool operator==(const RepairParameters&) const = default;
};

// From a plan's seed.
std::uint32_t seed_of_layer(std::uint64_t seed, std::uint32_t segment, std::uint32_t layer);

// The density is rounded up.
RepairParameters repair_parameters(const LayerCode& code, std::uint64_t seed, std::uint32_t segment,
                                   std::uint32_t layer);

// Fills `row`, one coefficient for each source packet, for the layer's packet `number`. They are
// independent: uniform over the field if dense, and otherwise zero or uniform over the rest.
void draw_coefficients(const RepairParameters& parameters, std::uint32_t number, ByteSpan row);

// The same for a global or a local row.
void draw_row(const RepairParameters& parameters, const PacketRole& role, ByteSpan row);

struct Coefficient {
  std::uint32_t column : 24;
  std::uint32_t factor : 8;
};

// Appends those of the same row that are not zero. The parameters must not be dense.
void draw_sparse_coefficients(const RepairParameters& parameters, std::uint32_t number,
                              std::uint32_t columns, std::vector<Coefficient>& row);

}  // namespace layercast::inline coding
