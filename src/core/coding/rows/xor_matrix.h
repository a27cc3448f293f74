// A layer's XOR rows, by row and by column. They follow from the headers, so phones may share them.
#pragma once

#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

#include "core/coding/code.h"

namespace layercast::inline coding {

inline constexpr std::uint32_t kMaxXorWeight = 0xffff;

// A count of 1 in the low 20 bits, a column in the next 20, and then a row. So a sum of entries
// counts them, and a sum of one names it.
using XorEntry = std::uint64_t;

constexpr XorEntry xor_entry(std::uint64_t row, std::uint64_t column) {
  return row << 40 | column << 20 | 1;
}
constexpr std::uint32_t entry_count(XorEntry sum) { return sum & 0xfffff; }
constexpr std::uint32_t entry_column(XorEntry entry) { return entry >> 20 & 0xfffff; }
constexpr std::uint32_t entry_row(XorEntry entry) { return entry >> 40; }

class XorMatrix {
 public:
  static constexpr std::size_t kSlack = 12;
  static constexpr std::uint32_t kBandRows = 64;
  static constexpr std::size_t kMostBands = 32;

  // Rows go in bands by their numbers, so a packet that is missing from the air moves no other.
  struct Band {
    std::uint32_t first_row;
    std::uint32_t end_row;
    const std::uint64_t* rows_with;  // By column, a bit for each.
  };

  // The rows from `first_row` on have these numbers in their headers.
  void draw(const RepairParameters& parameters, std::uint32_t columns, std::uint32_t first_row,
            std::span<const std::uint32_t> numbers);

  std::uint32_t columns() const { return columns_; }
  std::uint32_t weight() const { return weight_; }
  std::uint32_t first_row() const { return first_row_; }
  std::uint32_t end_row() const { return end_row_; }
  // With the slack.
  std::size_t entries() const { return entries_.size(); }

  std::span<const std::uint32_t> columns_of(std::uint32_t row) const {
    return {&columns_by_row_[std::size_t{row - first_row_} * weight_], weight_};
  }

  // Gives the number of its entries. It may write kSlack of anything after them, so that the loop
  // seldom runs twice: its end could not be predicted.
  std::size_t copy_column(std::uint32_t column, XorEntry* out) const {
    const XorEntry* const from = &entries_[starts_[column]];
    const std::size_t count = starts_[column + 1] - starts_[column];
    std::size_t at = 0;
    do {
      std::memcpy(out + at, from + at, kSlack * sizeof(XorEntry));
    } while ((at += kSlack) < count);
    return count;
  }

  // They hold the first rows.
  std::size_t bands() const { return band_starts_.size() - 1; }
  Band band(std::size_t i) const {
    return {band_starts_[i], band_starts_[i + 1], &band_bits_[i * columns_]};
  }

 private:
  void index_columns();
  void index_bands(std::span<const std::uint32_t> numbers);

  std::uint32_t columns_ = 0;
  std::uint32_t weight_ = 0;
  std::uint32_t first_row_ = 0;
  std::uint32_t end_row_ = 0;
  std::vector<std::uint32_t> columns_by_row_;
  std::vector<XorEntry> entries_;  // By column, and then by row.
  std::vector<std::uint32_t> starts_;
  std::vector<std::uint32_t> band_starts_;
  std::vector<std::uint64_t> band_bits_;
};

}  // namespace layercast::inline coding
