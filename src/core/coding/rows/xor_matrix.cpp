#include "core/coding/rows/xor_matrix.h"

#include <algorithm>
#include <numeric>

#include "core/coding/rows/xor_columns.h"

namespace layercast::inline coding {
namespace {

// In the mean, a source packet is in this many rows of the head.
constexpr std::size_t kHeadCover = 9;

}  // namespace

void XorMatrix::draw(const RepairParameters& parameters, std::uint32_t columns,
                     std::uint32_t first_row, std::span<const std::uint32_t> numbers) {
  columns_ = columns;
  weight_ = parameters.weight;
  first_row_ = first_row;
  end_row_ = first_row + numbers.size();
  const auto is_in_head = [&](std::size_t number) {
    return number * weight_ < kHeadCover * columns;
  };
  head_end_ = first_row + (std::ranges::find_if_not(numbers, is_in_head) - numbers.begin());

  columns_by_row_.resize(numbers.size() * weight_);
  XorColumns drawn(parameters, columns);
  for (auto out = columns_by_row_.begin(); const std::uint32_t number : numbers) {
    out = std::ranges::copy(drawn.of(number), out).out;
  }
  index_columns();
}

// A counting sort, with a column for the gaps. Filling a column moves the next one's start in
// place.
void XorMatrix::index_columns() {
  starts_.assign(columns_ + 3, 0);
  for (const std::uint32_t column : columns_by_row_) ++starts_[column + 2];
  std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
  entries_.resize(columns_by_row_.size() + Part::kSlack);
  const auto fill = [&](std::uint32_t first, std::uint32_t end) {
    for (std::uint32_t row = first; row < end; ++row) {
      for (const std::uint32_t column : columns_of(row)) {
        entries_[starts_[column + 1]++] = xor_entry(row, column);
      }
    }
  };
  fill(first_row_, head_end_);
  head_ends_.assign(starts_.begin() + 1, starts_.end());
  fill(head_end_, end_row_);
}

}  // namespace layercast::inline coding
