#include "core/coding/rows/xor_matrix.h"

#include <algorithm>
#include <numeric>

namespace layercast::inline coding {

void XorMatrix::draw(const RepairParameters& parameters, std::uint32_t columns,
                     std::uint32_t first_row, std::span<const std::uint32_t> numbers) {
  columns_ = columns;
  weight_ = parameters.weight();
  first_row_ = first_row;
  end_row_ = first_row + numbers.size();
  parameters.draw_xor(columns, numbers, columns_by_row_);
  index_columns();
  index_bands(numbers);
}

// A counting sort, with a column for the gaps. Filling a column moves the next one's start in
// place.
void XorMatrix::index_columns() {
  starts_.assign(columns_ + 3, 0);
  for (const std::uint32_t column : columns_by_row_) ++starts_[column + 2];
  std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
  entries_.resize(columns_by_row_.size() + kSlack);
  for (std::uint32_t row = first_row_; row < end_row_; ++row) {
    for (const std::uint32_t column : columns_of(row)) {
      entries_[starts_[column + 1]++] = xor_entry(row, column);
    }
  }
}

void XorMatrix::index_bands(std::span<const std::uint32_t> numbers) {
  const auto band_of = [&](std::uint32_t row) { return numbers[row - first_row_] / kBandRows; };
  band_starts_.assign(1, first_row_);
  band_bits_.clear();
  for (std::uint32_t row = first_row_; row < end_row_ && bands() < kMostBands;) {
    const std::uint32_t first = row;
    const std::size_t at = band_bits_.size();
    band_bits_.resize(at + columns_ + 1);
    for (; row < std::min(end_row_, first + kBandRows) && band_of(row) == band_of(first); ++row) {
      for (const std::uint32_t column : columns_of(row))
        band_bits_[at + column] |= std::uint64_t{1} << (row - first);
    }
    band_bits_.pop_back();  // The gaps.
    band_starts_.push_back(row);
  }
}

}  // namespace layercast::inline coding
