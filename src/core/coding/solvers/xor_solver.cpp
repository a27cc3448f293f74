#include "core/coding/solvers/xor_solver.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <numeric>
#include <type_traits>

#include "core/base/bytes.h"

namespace layercast::inline coding {
namespace {

// Adds `from` to `to` if `to` has this bit. No branch here could be predicted.
void clear_bit(std::uint64_t* to, const std::uint64_t* from, std::uint32_t bit, std::size_t words) {
  const std::uint64_t all = -(to[bit / 64] >> (bit % 64) & 1);
  for (std::size_t i = 0; i < words; ++i) to[i] ^= from[i] & all;
}

}  // namespace

void XorSolver::start(XorRows& rows, std::span<const std::uint32_t> lost, std::uint32_t limit) {
  rows_ = &rows;
  rounds_ = divide_up(limit, rows.rows_in_round());
  rows_taken_ = searched_row_ = 0;
  step_count_ = early_steps_ = 0;
  left_ = lost.size();
  inactive_.clear();
  pivots_.clear();
  lost_ = lost;
  is_unknown_.assign(rows.columns() + 1, 0);
  for (const std::uint32_t column : lost) is_unknown_[column] = 1;
  if (steps_.size() < left_) steps_.resize(left_);

  states_.assign(std::size_t{rounds_} * rows.rows_in_round(), kOutOfPlay);
  if (limit == 0) return;
  rows.draw_up_to(limit - 1);
  if (ripple_.size() <= states_.size()) ripple_.resize(states_.size() + 1);
  Row* const states = states_.data();
  for (std::size_t round = 0; round < rounds_; ++round) {
    const std::uint32_t* row_of = rows.rows_with(0) + round * rows.columns();
    for (const std::uint32_t column : lost) states[row_of[column]] += as_unknown(column);
  }
}

inline void XorSolver::resolve(std::uint32_t column) {
  is_unknown_[column] = 0;
  --left_;
  Row* const states = states_.data();
  std::uint32_t* end = &ripple_[ripple_end_];
  const std::uint32_t* row = rows_->rows_with(column);
  const std::size_t stride = rows_->columns();
  for (std::size_t round = 0, rounds = rounds_; round < rounds; ++round) {
    *end = row[round * stride];
    end += unknowns_in(states[*end] -= as_unknown(column)) == 1;
  }
  ripple_end_ = end - ripple_.data();
}

inline void XorSolver::drain_ripple() {
  for (std::size_t next = 0; next < ripple_end_ && left_ > 0; ++next) {
    const std::uint32_t row = ripple_[next];
    const Row state = states_[row];
    if (unknowns_in(state) != 1) continue;
    const std::uint32_t column = state >> 32;
    steps_[step_count_++] = {row, column};
    states_[row] = state + kOutOfPlay;
    resolve(column);
  }
  ripple_end_ = 0;
}

void XorSolver::peel_from(std::uint32_t row) {
  ripple_[ripple_end_++] = row;
  drain_ripple();
  early_steps_ = step_count_;
}

void XorSolver::eliminate() {
  while (left_ > 0) {
    const std::optional<std::uint32_t> column = column_to_inactivate();
    if (!column) break;
    inactive_.push_back(*column);
    resolve(*column);
    drain_ripple();
  }
  for (std::size_t i = 0; left_ > 0; ++i) {  // No row has those that are left.
    if (is_unknown_[lost_[i]] == 0) continue;
    inactive_.push_back(lost_[i]);
    --left_;
  }
  words_ = divide_up(inactive_.size(), 64);
  const auto solve = [&](auto words) {
    trace_inactive(words);
    find_pivots(words);
  };
  if (words_ == 1) solve(std::integral_constant<std::size_t, 1>());
  if (words_ > 1) solve(words_);
}

// An unknown of a row that is nearest to being peeled.
std::optional<std::uint32_t> XorSolver::column_to_inactivate() {
  std::size_t row = searched_row_;
  std::size_t nearest = 0;
  std::uint32_t fewest = kOutOfPlay / 2;
  for (std::size_t tried = 0; tried < states_.size() && fewest > 1; ++tried) {
    if (++row == states_.size()) row = 0;
    const std::uint32_t others = unknowns_in(states_[row]) - 1;  // None wraps around.
    nearest = others < fewest ? row : nearest;
    fewest = std::min(others, fewest);
  }
  searched_row_ = row;
  if (fewest == kOutOfPlay / 2) return std::nullopt;
  std::uint32_t last = 0;
  for (const std::uint32_t column : rows_->columns_of(nearest)) {
    last = std::max(last, column * is_unknown_[column]);
  }
  return last;
}

void XorSolver::trace_inactive(auto words) {
  masks_.assign(states_.size() * words, 0);
  std::uint64_t* const masks = masks_.data();
  const std::size_t stride = rows_->columns();
  const std::size_t rounds = rounds_;
  for (std::size_t i = 0; i < inactive_.size(); ++i) {
    for (std::size_t round = 0; round < rounds; ++round) {
      const std::uint32_t row = rows_->rows_with(inactive_[i])[round * stride];
      masks[row * words + i / 64] |= std::uint64_t{1} << (i % 64);
    }
  }
  for (const Step& step : late_steps()) {
    const std::uint32_t* row = rows_->rows_with(step.column);
    for (std::size_t word = 0; word < words; ++word) {
      const std::uint64_t mask = masks[step.row * words + word];
      for (std::size_t round = 0; round < rounds; ++round) {
        masks[row[round * stride] * words + word] ^= mask;
      }
      masks[step.row * words + word] = mask;
    }
  }
}

// Gauss-Jordan elimination, which passes over dependent rows.
void XorSolver::find_pivots(auto words) {
  equations_.resize(2 * words * inactive_.size());
  const auto equation = [&](std::size_t pivot) { return &equations_[2 * words * pivot]; };
  spare_rows_.resize(states_.size());
  std::size_t spare = 0;
  for (std::uint32_t row = 0; row < states_.size(); ++row) {
    const std::uint64_t* mask = &masks_[row * words];
    const bool has_inactive = std::reduce(mask, mask + words, std::uint64_t{0}, std::bit_or()) != 0;
    spare_rows_[spare] = row;
    spare += unknowns_in(states_[row]) == 0 ? has_inactive : 0;
  }
  for (const std::uint32_t row : std::span(spare_rows_).first(spare)) {
    if (shortfall() == 0) break;
    const std::uint64_t* mask = &masks_[row * words];
    const std::size_t rank = pivots_.size();
    std::uint64_t* const next = equation(rank);
    for (std::size_t i = 0; i < words; ++i) {
      next[i] = mask[i];
      next[words + i] = std::uint64_t{i == rank / 64} << (rank % 64);
    }
    for (std::size_t p = 0; p < rank; ++p)
      clear_bit(next, equation(p), pivots_[p].unknown, 2 * words);

    const std::uint64_t* word = std::find_if(next, next + words, std::identity());
    if (word == next + words) continue;
    const std::uint32_t unknown = (word - next) * 64 + std::countr_zero(*word);
    for (std::size_t p = 0; p < rank; ++p) clear_bit(equation(p), next, unknown, 2 * words);
    pivots_.push_back({row, unknown});
  }
}

}  // namespace layercast::inline coding
