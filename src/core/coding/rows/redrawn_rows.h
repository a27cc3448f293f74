// Sparse rows in one bit for each coefficient, where a list of them would take 8 bytes for each
// that is not zero. A row is drawn anew whenever it is asked for.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/coding/rows/coefficients.h"

namespace layercast::inline coding {

class RedrawnRows {
 public:
  // Keeps a view of `numbers`.
  RedrawnRows(const Coefficients& coefficients, std::span<const std::uint32_t> numbers,
              std::uint32_t columns);

  // Each is valid until its own next call.
  std::span<const Coefficient> row(std::uint32_t row);
  std::span<const std::uint32_t> rows_with(std::uint32_t column);

  std::size_t count_rows_with(std::uint32_t column) const { return counts_[column]; }

 private:
  Coefficients coefficients_;
  std::span<const std::uint32_t> numbers_;
  std::size_t words_in_column_;
  std::vector<std::uint64_t> bits_;    // By column, then by row.
  std::vector<std::uint32_t> counts_;  // By column.
  std::vector<Coefficient> row_;
  std::vector<std::uint32_t> rows_;
};

}  // namespace layercast::inline coding
