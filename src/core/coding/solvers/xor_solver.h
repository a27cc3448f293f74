// Solves XOR rows for the lost source packets, with no payload (Shokrollahi and Luby, "Raptor
// Codes", 2011, on inactivation decoding).
//
//   1. Take the rows as they came. A row with one unknown gives that unknown, which may leave an
//      earlier row with one: peeling. Stop as soon as none is left, so later rows change nothing.
//   2. If the rows run out first, set an unknown aside as inactive, peel on, and so to the end.
//   3. Each spare row is now a sum of inactive unknowns. Eliminate over GF(2).
//
// The inactive unknowns that stay free are the shortfall: the nullity of the rows heard.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "core/coding/rows/xor_rows.h"

namespace layercast::inline coding {

// Allocates only when a system is larger than any before it.
class XorSolver {
 public:
  struct Step {
    std::uint32_t row;
    std::uint32_t column;
  };

  // A spare row that gives an inactive unknown, named by its place in inactive().
  struct Pivot {
    std::uint32_t row;
    std::uint32_t unknown;
  };

  // Bit i % 64 of word i / 64 stands for item i.
  using Bits = std::span<const std::uint64_t>;

  // Step 1 on the rows of `order`, which are all different and below `limit`. `hears(i)` tells
  // of order[i]. True if no unknown is left. Keeps views of `rows` and `lost`.
  bool peel(XorRows& rows, std::span<const std::uint32_t> lost,
            std::span<const std::uint32_t> order, std::uint32_t limit, const auto& hears) {
    start(rows, lost, lost.empty() ? 0 : limit);
    if (left_ == 0) return true;
    Row* const states = states_.data();
    for (std::uint32_t i = 0; i < order.size(); ++i) {
      const std::uint32_t row = order[i];
      if (unknowns_in(states[row] -= hears(i) * kOutOfPlay) != 1) continue;
      peel_from(row);
      rows_taken_ = i + 1;
      if (left_ == 0) return true;
    }
    return false;
  }

  // Steps 2 and 3.
  void eliminate();

  const XorRows& rows() const { return *rows_; }
  // Once peeled: how many of the order it needed.
  std::uint32_t rows_taken() const { return rows_taken_; }

  // Each step's row has no unknowns but its own, those of earlier steps, and inactive ones.
  std::span<const Step> steps() const { return {steps_.data(), step_count_}; }
  // Those from the first inactivation on. The others involve no inactive unknown.
  std::span<const Step> late_steps() const { return steps().subspan(early_steps_); }
  std::span<const std::uint32_t> inactive() const { return inactive_; }
  std::span<const Pivot> pivots() const { return pivots_; }
  std::uint32_t shortfall() const { return inactive_.size() - pivots_.size(); }

  // The inactive unknowns that a late step's packet has in it, if they were taken as zero.
  Bits inactive_in(const Step& step) const { return {&masks_[step.row * words_], words_}; }
  // The sum of these inactive unknowns, which are the pivot's own and free ones ...
  Bits unknowns_of(std::size_t pivot) const { return {&equations_[2 * pivot * words_], words_}; }
  // ... is the sum of what is left of these pivots' rows, if all inactive ones are taken as zero.
  Bits rows_of(std::size_t pivot) const { return {&equations_[(2 * pivot + 1) * words_], words_}; }

 private:
  // The low half counts a row's unknowns, and the high half adds up their columns.
  using Row = std::uint64_t;
  // A row that is unheard or used counts so many that it never comes down to one.
  static constexpr Row kOutOfPlay = 1 << 30;

  static std::uint32_t unknowns_in(Row row) { return row; }
  static Row as_unknown(Row column) { return column << 32 | 1; }

  void start(XorRows& rows, std::span<const std::uint32_t> lost, std::uint32_t limit);
  void peel_from(std::uint32_t row);
  void drain_ripple();
  void resolve(std::uint32_t column);
  std::optional<std::uint32_t> column_to_inactivate();
  void trace_inactive(auto words);
  void find_pivots(auto words);

  XorRows* rows_ = nullptr;
  std::uint32_t rows_taken_ = 0;
  std::uint32_t rounds_ = 0;
  std::vector<Row> states_;                // For each row of those rounds.
  std::vector<std::uint16_t> is_unknown_;  // For each column, and for a gap.
  std::span<const std::uint32_t> lost_;
  std::size_t left_ = 0;
  // Rows in the order in which they came down to one unknown.
  std::vector<std::uint32_t> ripple_;
  std::size_t ripple_end_ = 0;
  std::vector<Step> steps_;
  std::size_t step_count_ = 0;
  std::size_t early_steps_ = 0;

  std::uint32_t searched_row_ = 0;
  std::vector<std::uint32_t> inactive_;
  std::size_t words_ = 0;             // For a bit for each of those.
  std::vector<std::uint64_t> masks_;  // By row.
  std::vector<std::uint32_t> spare_rows_;
  std::vector<Pivot> pivots_;
  std::vector<std::uint64_t> equations_;
};

}  // namespace layercast::inline coding
