// The coefficients of one layer's repair packets in one segment: a row for each packet and a
// column for each source packet. They follow from the headers alone, so phones may share them.
// Nothing is drawn until a phone needs it.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "core/coding/code.h"
#include "core/coding/rows/redrawn_rows.h"
#include "core/coding/rows/xor_matrix.h"
#include "core/coding/scratch.h"

namespace layercast::inline coding {

// Above this density, dense arithmetic is faster than skipping the zeros.
inline constexpr double kMaxPeeledDensity = 0.4;

// The coefficients that are not zero, by row and by column. A span is valid until the next call of
// the function that gave it.
class SparseRows {
 public:
  // Keeps a view of `numbers`.
  void draw(const Coefficients& coefficients, std::span<const std::uint32_t> numbers,
            std::uint32_t columns, Scratch scratch);

  std::size_t rows() const { return row_count_; }
  std::size_t columns() const { return column_count_; }

  std::span<const Coefficient> row(std::uint32_t row) const {
    if (redrawn_) [[unlikely]]
      return redrawn_->row(row);
    return {entries_.data() + row_starts_[row], entries_.data() + row_starts_[row + 1]};
  }

  std::span<const std::uint32_t> rows_with(std::uint32_t column) const {
    if (redrawn_) [[unlikely]]
      return redrawn_->rows_with(column);
    return {rows_.data() + column_starts_[column], rows_.data() + column_starts_[column + 1]};
  }

  std::size_t count_rows_with(std::uint32_t column) const {
    return redrawn_ ? redrawn_->count_rows_with(column) : rows_with(column).size();
  }

 private:
  void index_columns(std::uint32_t columns);

  std::size_t row_count_ = 0;
  std::size_t column_count_ = 0;
  mutable std::optional<RedrawnRows> redrawn_;  // In place of the lists, if they are too long.
  std::vector<Coefficient> entries_;
  std::vector<std::uint32_t> row_starts_;
  std::vector<std::uint32_t> rows_;
  std::vector<std::uint32_t> column_starts_;
};

class RepairRows {
 public:
  // Starts on another layer or segment, with no rows.
  void reset(const RepairParameters& parameters, std::uint32_t columns);

  // The next row is that of this repair packet. XOR rows must come after all others.
  void add(PacketRole role);
  PacketRole role(std::uint32_t row) const { return {kinds_[row], numbers_[row]}; }

  const RepairParameters& parameters() const { return parameters_; }

  // One row in full, but not an XOR row. Valid until reset().
  const std::uint8_t* dense(std::uint32_t row);

  // Whether skipping the zeros pays, and the other entries are few enough to hold at once.
  bool suits_peeling(const Coefficients& coefficients) const;

  // All rows, in the random code. No row may be added afterwards.
  const SparseRows& sparse(const Coefficients& coefficients, Scratch scratch);
  // The XOR rows, likewise.
  const XorMatrix& xor_matrix() {
    if (!is_drawn_) draw_xor_rows();
    return xor_matrix_;
  }

 private:
  void draw_xor_rows();

  RepairParameters parameters_;
  std::uint32_t columns_ = 0;
  std::vector<PacketKind> kinds_;
  std::vector<std::uint32_t> numbers_;
  std::vector<Bytes> dense_;  // Empty where not drawn.
  SparseRows sparse_;
  XorMatrix xor_matrix_;
  bool is_drawn_ = false;  // Whichever of those two the code has.
};

}  // namespace layercast::inline coding
