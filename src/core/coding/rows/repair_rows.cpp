#include "core/coding/rows/repair_rows.h"

#include <algorithm>
#include <numeric>

#include "core/base/error.h"

namespace layercast::inline coding {

void SparseRows::draw(const Coefficients& coefficients, std::span<const std::uint32_t> numbers,
                      std::uint32_t columns, Scratch scratch) {
  constexpr double kMostLeanEntries = 8000;
  const double expected =
      coefficients.density / Coefficients::kDensityUnits * numbers.size() * columns;
  const bool too_many = scratch == Scratch::kLean && expected > kMostLeanEntries;
  if (too_many) *this = {};
  row_count_ = numbers.size();
  column_count_ = columns;
  if (too_many) {
    redrawn_.emplace(coefficients, numbers, columns);
    return;
  }
  redrawn_.reset();

  // Growing by doubling would waste much of a receiver's memory.
  constexpr double kMargin = 1.05;
  entries_.clear();
  entries_.reserve(kMargin * expected);
  row_starts_.assign(1, 0);
  for (const std::uint32_t number : numbers) {
    coefficients.draw_sparse(number, columns, entries_);
    row_starts_.push_back(entries_.size());
  }
  index_columns(columns);
}

// A counting sort. Each column is filled from its end, which leaves its start behind.
void SparseRows::index_columns(std::uint32_t columns) {
  column_starts_.assign(columns + 1, 0);
  for (const Coefficient entry : entries_) ++column_starts_[entry.column];
  std::partial_sum(column_starts_.begin(), column_starts_.end(), column_starts_.begin());
  rows_.reserve(entries_.capacity());
  rows_.resize(entries_.size());
  for (std::uint32_t r = rows(); r-- > 0;) {
    for (const Coefficient entry : row(r)) rows_[--column_starts_[entry.column]] = r;
  }
}

void RepairRows::reset(const RepairParameters& parameters, std::uint32_t columns) {
  parameters_ = parameters;
  columns_ = columns;
  kinds_.clear();
  numbers_.clear();
  dense_.clear();
  is_drawn_ = false;
}

void RepairRows::add(PacketRole role) {
  kinds_.push_back(role.kind);
  numbers_.push_back(role.index);
}

const std::uint8_t* RepairRows::dense(std::uint32_t row) {
  if (dense_.size() <= row) dense_.resize(row + 1);
  Bytes& coefficients = dense_[row];
  if (coefficients.empty()) {
    coefficients.resize(columns_);
    parameters_.draw(role(row), coefficients);
  }
  return coefficients.data();
}

bool RepairRows::suits_peeling(const Coefficients& coefficients) const {
  constexpr double kMaxEntries = 1 << 23;
  const double density = coefficients.density / Coefficients::kDensityUnits;
  return coefficients.density != Coefficients::kDense && density <= kMaxPeeledDensity &&
         density * numbers_.size() * columns_ <= kMaxEntries;
}

const SparseRows& RepairRows::sparse(const Coefficients& coefficients, Scratch scratch) {
  if (!is_drawn_) sparse_.draw(coefficients, numbers_, columns_, scratch);
  is_drawn_ = true;
  return sparse_;
}

void RepairRows::draw_xor_rows() {
  ensure(std::ranges::is_sorted(kinds_));
  const std::size_t first = std::ranges::find(kinds_, PacketKind::kXor) - kinds_.begin();
  xor_matrix_.draw(parameters_, columns_, first, std::span(numbers_).subspan(first));
  is_drawn_ = true;
}

}  // namespace layercast::inline coding
