// Which source packets an XOR row sums. That follows from the row's own header.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/coding/rows/coefficients.h"

namespace layercast::inline coding {

class XorColumns {
 public:
  // For a layer of so many source packets. The weight is at most that.
  XorColumns(const RepairParameters& parameters, std::uint32_t columns);

  // As many as the weight, valid until the next call. In the shuffled code every set of that size
  // is as likely. A row of a round may have gaps, which read as one past the last column.
  std::span<const std::uint32_t> of(std::uint32_t row);

 private:
  RepairParameters parameters_;
  std::vector<std::uint32_t> drawn_;    // One shuffled row, or all rounds so far.
  std::vector<std::uint8_t> is_drawn_;  // By column.
};

}  // namespace layercast::inline coding
