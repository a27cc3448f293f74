#include "core/coding/rows/redrawn_rows.h"

#include <bit>

namespace layercast::inline coding {

RedrawnRows::RedrawnRows(const Coefficients& coefficients, std::span<const std::uint32_t> numbers,
                         std::uint32_t columns)
    : coefficients_(coefficients),
      numbers_(numbers),
      words_in_column_(divide_up(numbers.size(), 64)),
      bits_(columns * words_in_column_),
      counts_(columns) {
  for (std::uint32_t r = 0; r < numbers.size(); ++r) {
    for (const Coefficient entry : row(r)) {
      bits_[entry.column * words_in_column_ + r / 64] |= std::uint64_t{1} << (r % 64);
      ++counts_[entry.column];
    }
  }
}

std::span<const Coefficient> RedrawnRows::row(std::uint32_t row) {
  row_.clear();
  coefficients_.draw_sparse(numbers_[row], counts_.size(), row_);
  return row_;
}

std::span<const std::uint32_t> RedrawnRows::rows_with(std::uint32_t column) {
  rows_.clear();
  for (std::size_t word = 0; word < words_in_column_; ++word) {
    for (auto bits = bits_[column * words_in_column_ + word]; bits != 0; bits &= bits - 1) {
      rows_.push_back(word * 64 + std::countr_zero(bits));
    }
  }
  return rows_;
}

}  // namespace layercast::inline coding
