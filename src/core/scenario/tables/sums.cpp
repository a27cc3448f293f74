#include "core/scenario/tables/sums.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>
#include <utility>

namespace layercast::inline scenario {
namespace {

using Values = std::vector<std::int64_t>;

struct Sum {
  std::vector<double> columns;
  std::size_t rows = 0;

  void add(const Values& row) {
    columns.resize(row.size());
    for (std::size_t at = 0; at < row.size(); ++at) columns[at] += static_cast<double>(row[at]);
    rows += std::ranges::count(row, 0) < std::ssize(row);
  }

  bool is(const Values& row, double slack) const {
    constexpr std::size_t kLeastRows = 3;
    return rows >= kLeastRows && std::ranges::equal(columns, row, [&](double sum, double value) {
             return std::abs(sum - value) <= slack * columns.front();
           });
  }
};

// Marks each row that sums up those before it in this order. Rows that are marked take no part.
void mark_sums(const std::vector<Values>& rows, std::span<const std::size_t> order, double slack,
               const std::vector<std::size_t>& no_sums, std::vector<bool>& is_sum) {
  Sum part;
  Sum last_part;  // A sender and a receiver each sum it up.
  Sum all;
  for (const std::size_t row : order) {
    if (is_sum[row]) continue;
    const bool may_be_sum = !std::ranges::binary_search(no_sums, row);
    if (may_be_sum && part.is(rows[row], slack)) {
      last_part = std::exchange(part, {});
    } else if (!may_be_sum ||
               (!all.is(rows[row], slack) && (part.rows > 0 || !last_part.is(rows[row], slack)))) {
      part.add(rows[row]);
      all.add(rows[row]);
      continue;
    }
    is_sum[row] = true;
  }
}

}  // namespace

std::vector<std::size_t> rows_of_sums(const std::vector<Values>& rows, double slack,
                                      const std::vector<std::size_t>& no_sums) {
  std::vector<std::size_t> found;
  // A sum on top may have a mean beside it, or at the table's end.
  for (std::size_t top = 0; top < std::min<std::size_t>(2, rows.size()) && found.empty(); ++top) {
    for (const std::size_t first : {top + 1, top + 2}) {
      Sum below;
      for (std::size_t row = first; row < rows.size() && found.empty(); ++row) {
        below.add(rows[row]);
        if (row + 2 >= rows.size() && below.is(rows[top], 0)) found.push_back(top);
      }
    }
  }
  std::vector<bool> is_sum(rows.size());
  const std::size_t start = found.empty() ? 0 : found.front() + 1;
  std::vector<std::size_t> downwards(rows.size() - start);
  std::iota(downwards.begin(), downwards.end(), start);
  const std::vector<std::size_t> upwards(downwards.rbegin(), downwards.rend());
  mark_sums(rows, downwards, slack, no_sums, is_sum);
  mark_sums(rows, upwards, slack, no_sums, is_sum);
  // Parts with their sums on top may have a grand total below them.
  if (!upwards.empty()) mark_sums(rows, std::span(upwards).subspan(1), slack, no_sums, is_sum);
  mark_sums(rows, downwards, slack, no_sums, is_sum);
  for (const std::size_t row : downwards) {
    if (is_sum[row]) found.push_back(row);
  }
  return found;
}

}  // namespace layercast::inline scenario
