#include "core/coding/solvers/peeler.h"

#include <algorithm>

namespace layercast::inline coding {
namespace {

// A row that is unheard or used counts so many unknowns that it never comes down to one.
constexpr std::uint32_t kOutOfPlay = 1 << 30;

}  // namespace

void Peeler::peel(const SparseRows& matrix, std::span<const std::uint32_t> heard_rows,
                  std::span<const std::uint32_t> lost_columns) {
  matrix_ = &matrix;
  steps_.clear();
  inactive_.clear();
  count_unknowns(heard_rows, lost_columns);

  std::size_t next = 0;
  while (steps_.size() + inactive_.size() < lost_columns.size()) {
    if (next == ripple_end_) {
      if (inactive_.empty()) early_steps_ = steps_.size();
      inactive_.push_back(column_to_inactivate(heard_rows, lost_columns));
      resolve(inactive_.back());
    } else if (const std::uint32_t row = ripple_[next++]; rows_[row].unknowns == 1) {
      steps_.push_back({row, rows_[row].column_sum});
      rows_[row].unknowns = kOutOfPlay;
      resolve(steps_.back().column);
    }
  }
  if (inactive_.empty()) early_steps_ = steps_.size();
}

void Peeler::count_unknowns(std::span<const std::uint32_t> heard_rows,
                            std::span<const std::uint32_t> lost_columns) {
  rows_.assign(matrix_->rows(), {kOutOfPlay, 0});
  for (const std::uint32_t row : heard_rows) rows_[row].unknowns = 0;
  is_unknown_.assign(matrix_->columns(), 0);
  for (const std::uint32_t column : lost_columns) {
    is_unknown_[column] = 1;
    for (const std::uint32_t row : matrix_->rows_with(column)) {
      ++rows_[row].unknowns;
      rows_[row].column_sum ^= column;
    }
  }
  ripple_.resize(heard_rows.size() + 1);
  ripple_end_ = 0;
  for (const std::uint32_t row : heard_rows) {
    ripple_[ripple_end_] = row;
    ripple_end_ += rows_[row].unknowns == 1;
  }
}

// Of the row that is nearest to being peeled, the unknown that most other rows have too.
std::uint32_t Peeler::column_to_inactivate(std::span<const std::uint32_t> heard_rows,
                                           std::span<const std::uint32_t> lost_columns) const {
  std::uint32_t nearest = 0;
  std::uint32_t fewest = kOutOfPlay / 2;
  for (const std::uint32_t row : heard_rows) {
    const std::uint32_t others = rows_[row].unknowns - 1;  // Wraps around if there are none.
    if (others >= fewest) continue;
    nearest = row;
    fewest = others;
    if (others == 1) break;
  }
  if (fewest == kOutOfPlay / 2) {  // No row covers what is left.
    return *std::ranges::find(lost_columns, 1, [&](std::uint32_t c) { return is_unknown_[c]; });
  }
  std::uint32_t best = 0;
  std::size_t most = 0;
  for (const Coefficient entry : matrix_->row(nearest)) {  // No branch here could be predicted.
    const std::size_t rows = is_unknown_[entry.column] * matrix_->count_rows_with(entry.column);
    best = rows > most ? entry.column : best;
    most = std::max(rows, most);
  }
  return best;
}

void Peeler::resolve(std::uint32_t column) {
  is_unknown_[column] = 0;
  std::size_t end = ripple_end_;
  for (const std::uint32_t row : matrix_->rows_with(column)) {
    rows_[row].column_sum ^= column;
    ripple_[end] = row;
    end += --rows_[row].unknowns == 1;
  }
  ripple_end_ = end;
}

}  // namespace layercast::inline coding
