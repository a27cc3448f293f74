#include "core/scenario/tables/empty_rows.h"

#include <algorithm>
#include <set>

namespace layercast::inline scenario {
namespace {

// Those that follow every row are the file's spacing.
std::vector<std::uint32_t> empty_rows(const Table& table) {
  std::vector<std::uint32_t> empty;
  empty.reserve(table.rows.size() + 1);
  for (const Table::Row& row : table.rows) empty.push_back(row.empty_before);
  const std::uint32_t spacing =
      empty.size() > 1 ? *std::min_element(empty.begin() + 1, empty.end()) : 0;
  empty.push_back(table.empty_at_end);
  for (std::uint32_t& count : empty) count = (count - std::min(count, spacing)) / (spacing + 1);
  return empty;
}

// People set blocks apart by an empty row or two, and files begin and end with some.
void refuse_empty_rows(const Table& table, const std::vector<std::uint32_t>& empty, bool are_flags,
                       RowCounts counts) {
  constexpr std::uint32_t kMostBetweenBlocks = 2;
  constexpr std::uint32_t kMostAtAnEnd = 8;
  constexpr std::int64_t kNegligible = 20;
  // Such flags need the empty rows to say anything.
  const bool are_all_alike = are_flags && (counts.lost == 0 || counts.lost == counts.sent);
  // Beside other columns, a lost packet would still have a row.
  const bool may_end_in_losses = are_all_alike || (are_flags && table.headings.size() == 1);
  std::set<std::size_t> block_lengths;
  std::int64_t inside = 0;
  for (std::size_t row = 0, began = 0; row < empty.size(); ++row) {
    if (empty[row] == 0) continue;
    const bool is_at_an_end = row == 0 || row + 1 == empty.size();
    if (!is_at_an_end) {
      inside += empty[row];
      block_lengths.insert(row - std::exchange(began, row));
    }
    const bool are_scattered = are_flags && block_lengths.size() > kMostBetweenBlocks &&
                               kNegligible * inside > counts.lost;
    if (is_at_an_end ? may_end_in_losses && empty[row] > kMostAtAnEnd
                     : are_all_alike || are_scattered || empty[row] > kMostBetweenBlocks) {
      table.refuse(
          R"(has empty rows beside it, which may be lost packets. Say what they are with empty = )"
          R"("lost", "received" or "nothing" (--empty))",
          std::min(row, table.rows.size() - 1));
    }
  }
}

}  // namespace

std::vector<std::uint32_t> settle_empty_rows(const Table& table, const TraceOptions& options,
                                             RowCounts counts) {
  std::vector<std::uint32_t> empty = empty_rows(table);
  if (options.empty && options.empty != EmptyRow::kNothing) return empty;
  // The column of `skips` tells what those between its rows are.
  if (options.skips) std::fill(empty.begin() + 1, empty.end() - 1, 0);
  if (!options.empty)
    refuse_empty_rows(table, empty, options.format != TraceFormat::kCounts, counts);
  return std::vector<std::uint32_t>(empty.size());
}

}  // namespace layercast::inline scenario
