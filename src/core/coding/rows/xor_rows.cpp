#include "core/coding/rows/xor_rows.h"

#include "core/base/random.h"
#include "core/coding/code.h"

namespace layercast::inline coding {

void XorRows::reset(std::uint32_t seed, std::uint32_t columns, std::uint32_t weight) {
  seed_ = seed;
  columns_ = columns;
  weight_ = weight;
  rows_in_round_ = xor_rows_in_round(columns, weight);
  rounds_ = 0;
}

void XorRows::draw_round() {
  const std::size_t round = rounds_++;
  const std::size_t first_row = round * rows_in_round_;
  columns_by_row_.resize((first_row + rows_in_round_) * weight_);
  rows_by_column_.resize((round + 1) * columns_);

  Random random(Stream::kXorRows, {seed_, round});
  const Grouping blocks(columns_, weight_);
  const std::size_t weight = weight_;
  const std::uint32_t rows = rows_in_round_;
  const std::uint32_t gap = columns_;
  std::uint32_t* const row_of = &rows_by_column_[round * columns_];
  for (std::uint32_t block = 0; block < weight; ++block) {
    std::uint32_t* const entries = &columns_by_row_[first_row * weight + block];
    const std::uint32_t first = blocks.first(block);
    const std::uint32_t size = blocks.size(block);
    // Fisher and Yates's shuffle, inside out.
    for (std::uint32_t i = 0; i < rows; ++i) {
      const std::uint32_t other = random.below(i + 1);
      entries[i * weight] = entries[other * weight];
      entries[other * weight] = i < size ? first + i : gap;
    }
    for (std::uint32_t i = 0; i < rows; ++i) {
      if (entries[i * weight] != gap) row_of[entries[i * weight]] = first_row + i;
    }
  }
}

}  // namespace layercast::inline coding
