// The coefficients of a layer's global rows, which follow from a header alone.
#pragma once

#include <cstdint>
#include <vector>

#include "core/base/bytes.h"

namespace layercast::inline coding {

enum class Field : std::uint16_t { kBinary = 2, kBytes = 256 };

struct Coefficient {
  std::uint32_t column : 24;
  std::uint32_t factor : 8;
};

// They are independent: uniform over the field if dense, and otherwise zero or uniform over the
// rest.
struct Coefficients {
  static constexpr std::uint16_t kDense = 0;
  static constexpr double kDensityUnits = 1 << 16;

  std::uint32_t seed = 0;
  Field field = Field::kBytes;
  // The chance that a coefficient is not zero, in 65,536ths, or kDense.
  std::uint16_t density = kDense;

  // Fills `row`, one coefficient for each source packet, for the layer's packet `number`.
  void draw(std::uint32_t number, ByteSpan row) const;
  // Appends those of the same row that are not zero. They must not be dense.
  void draw_sparse(std::uint32_t number, std::uint32_t columns,
                   std::vector<Coefficient>& row) const;
};

}  // namespace layercast::inline coding
