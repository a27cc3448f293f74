// A layer's XOR rows (code.h), which follow from the headers alone, so phones may share them.
//
// A round cuts the source packets into w contiguous blocks, and deals each block to the round's
// rows in a random order. So a source packet is in one row of each round, and a fade, which takes
// neighbours, puts few unknowns in any row. A block that is one packet short leaves a row a gap.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace layercast::inline coding {

class XorRows {
 public:
  // Starts on another layer or segment, with no round drawn. 1 <= weight <= columns.
  void reset(std::uint32_t seed, std::uint32_t columns, std::uint32_t weight);

  std::uint32_t columns() const { return columns_; }
  std::uint32_t weight() const { return weight_; }
  std::uint32_t rows_in_round() const { return rows_in_round_; }

  // Draws the rounds up to that of this row. Earlier spans and pointers become invalid.
  void draw_up_to(std::uint32_t row) {
    while (rounds_ * rows_in_round_ <= row) draw_round();
  }

  // One from each block, with columns() for a gap.
  std::span<const std::uint32_t> columns_of(std::uint32_t row) const {
    return {&columns_by_row_[std::size_t{row} * weight_], weight_};
  }
  // Its row in round r is at r * columns().
  const std::uint32_t* rows_with(std::uint32_t column) const { return &rows_by_column_[column]; }

 private:
  void draw_round();

  std::uint32_t seed_ = 0;
  std::uint32_t columns_ = 0;
  std::uint32_t weight_ = 0;
  std::uint32_t rows_in_round_ = 0;
  std::uint32_t rounds_ = 0;
  std::vector<std::uint32_t> columns_by_row_;
  std::vector<std::uint32_t> rows_by_column_;
};

}  // namespace layercast::inline coding
