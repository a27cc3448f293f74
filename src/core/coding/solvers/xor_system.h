// Solves one phone's XOR rows for its lost source packets, with no payload (Shokrollahi and Luby,
// "Raptor Codes", 2011, on inactivation decoding).
//
//   1. A row with one unknown gives that unknown, which may leave other rows with one: peeling.
//   2. Where there is no such row, set an unknown aside as inactive, and peel on.
//   3. Each spare row is now a sum of inactive unknowns. Eliminate over GF(2).
//
// The inactive unknowns that stay free are the shortfall: the nullity of the rows. There is no
// limit to their number. Which rows it takes depends only on the packets heard.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "core/coding/solvers/band_peeling.h"
#include "core/coding/solvers/decode_context.h"

namespace layercast::inline coding {

// Allocates only when a system is larger than any before it.
class XorSystem {
 public:
  // A spare row that gives an inactive unknown, named by its place in inactive().
  struct Pivot {
    std::uint32_t row;
    std::uint32_t unknown;
  };

  explicit XorSystem(const Kernel& kernel) : kernel_(kernel) {}

  void solve(const XorMatrix& matrix, std::span<const std::uint32_t> lost, const HeardRows& heard,
             RowChoice choice);

  // Each step's row has no unknowns but its own column, those of earlier steps, and inactive ones.
  std::span<const XorEntry> steps() const { return {steps_.data(), step_count_}; }
  std::span<const std::uint32_t> inactive() const { return {touched_.data(), inactive_count_}; }
  std::span<const Pivot> pivots() const { return pivots_; }
  std::uint32_t shortfall() const { return inactive_count_ - pivots_.size(); }

  // Take the inactive unknowns as zero and go down the steps. That leaves each pivot's row with a
  // remainder, and the packets of these columns wrong: the inactive ones, and the steps after the
  // first of those.
  std::span<const std::uint32_t> touched() const { return touched_; }
  // What must be added to such a packet. Bit i % 64 of word i / 64 stands for the remainder of the
  // pivot of inactive unknown i, or for that unknown itself if it is free.
  const std::uint64_t* shares_of(std::uint32_t column) const {
    return &shares_[holders_[column] * words_];
  }

 private:
  // In registers. False if the system is too large for that.
  bool solve_small(const XorMatrix& matrix, std::span<const std::uint32_t> lost,
                   const HeardRows& heard);
  void take_small(const XorMatrix& matrix, std::span<const std::uint32_t> first_rows);
  void solve_rest(const XorMatrix& matrix, std::span<const std::uint32_t> lost,
                  std::span<const std::uint32_t> heard);
  void count_unknowns(const XorMatrix& matrix, std::span<const std::uint32_t> lost,
                      std::span<const std::uint32_t> heard);
  void peel(const XorMatrix& matrix);
  void strike_from(std::size_t first);
  void inactivate(std::uint32_t column);
  std::optional<std::uint32_t> column_to_inactivate(const XorMatrix& matrix,
                                                    std::span<const std::uint32_t> heard);
  void trace_shares(auto words);
  void eliminate(auto words, std::span<const std::uint32_t> heard);

  SmallSystem small_;
  const Kernel& kernel_;
  std::vector<std::uint32_t> heard_;
  std::vector<std::uint32_t> unknowns_;
  std::vector<XorEntry> sums_;             // By row: the sum of its unknowns' entries.
  std::vector<std::uint16_t> is_unknown_;  // By column. All are 0 between systems.
  std::size_t left_ = 0;
  std::vector<std::uint32_t> ripple_;  // Rows that have just come down to one unknown.
  std::size_t ripple_count_ = 0;
  std::vector<XorEntry> steps_;
  std::size_t step_count_ = 0;
  // The entries of the columns that are no longer unknown, in that order.
  std::vector<XorEntry> struck_;
  std::size_t struck_count_ = 0;

  std::size_t searched_ = 0;  // Among the rows heard.
  std::vector<std::uint32_t> touched_;
  std::size_t inactive_count_ = 0;
  std::size_t words_ = 0;
  std::vector<std::uint64_t> shares_;   // For each row, and then for each inactive unknown.
  std::vector<std::uint32_t> holders_;  // By touched column: which of those is its own.
  std::vector<Pivot> pivots_;
  std::vector<std::uint64_t> equation_;
};

}  // namespace layercast::inline coding
