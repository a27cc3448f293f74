// Orders a sparse system so that most of it needs no elimination (Shokrollahi and Luby,
// "Raptor Codes", 2011, on inactivation decoding). It looks only at where the coefficients are.
//
// A row with one unknown left gives that unknown, which may leave another row with one: peeling.
// Where no such row exists, an unknown is set aside as inactive, to be found by elimination.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/coding/rows/repair_rows.h"

namespace layercast::inline coding {

class Peeler {
 public:
  struct Step {
    std::uint32_t row;
    std::uint32_t column;
  };

  // Afterwards each lost column is either that of a step or inactive.
  void peel(const SparseRows& matrix, std::span<const std::uint32_t> heard_rows,
            std::span<const std::uint32_t> lost_columns);

  // Each step's row has no unknowns but its own, those of earlier steps, and inactive ones.
  std::span<const Step> steps() const { return steps_; }
  // The steps from the first inactivation on. Those before involve no inactive column.
  std::span<const Step> late_steps() const { return steps().subspan(early_steps_); }
  std::span<const std::uint32_t> inactive() const { return inactive_; }
  bool is_spare(std::uint32_t heard_row) const { return rows_[heard_row].unknowns == 0; }

 private:
  struct Row {
    std::uint32_t unknowns;
    std::uint32_t column_sum;  // The XOR of their columns: with one left, that column.
  };

  void count_unknowns(std::span<const std::uint32_t> heard_rows,
                      std::span<const std::uint32_t> lost_columns);
  std::uint32_t column_to_inactivate(std::span<const std::uint32_t> heard_rows,
                                     std::span<const std::uint32_t> lost_columns) const;
  void resolve(std::uint32_t column);

  const SparseRows* matrix_ = nullptr;
  std::vector<Row> rows_;
  std::vector<std::uint8_t> is_unknown_;  // For each column.
  // Rows in the order in which they came down to one unknown.
  std::vector<std::uint32_t> ripple_;
  std::size_t ripple_end_ = 0;
  std::vector<Step> steps_;
  std::size_t early_steps_ = 0;
  std::vector<std::uint32_t> inactive_;
};

}  // namespace layercast::inline coding
