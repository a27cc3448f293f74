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
  for (std::uint32_t block = 0; block < weight_; ++block) {
    const auto entry = [&](std::size_t row) -> std::uint32_t& {
      return columns_by_row_[(first_row + row) * weight_ + block];
    };
    // Fisher and Yates's shuffle, inside out.
    for (std::uint32_t i = 0; i < rows_in_round_; ++i) {
      const std::uint32_t other = random.below(i + 1);
      entry(i) = entry(other);
      entry(other) = i < blocks.size(block) ? blocks.first(block) + i : columns_;
    }
    for (std::uint32_t i = 0; i < rows_in_round_; ++i) {
      if (entry(i) != columns_) rows_by_column_[round * columns_ + entry(i)] = first_row + i;
    }
  }
}

}  // namespace layercast::inline coding
