// Rows that sum a table up, and are none of its own.
#pragma once

#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {

// By its word, or as a word in the last rows of a column that numbers all other rows.
std::optional<std::size_t> row_of_a_summary(const Table& table, std::size_t column);

// The same of readings, whose own rows may have names too. So a late row takes two of three signs:
// a statistic's word, a name where all others have digits, and a statistic of the readings above.
std::optional<std::size_t> summary_of_readings(const Table& table, std::size_t readings);

using Values = std::vector<std::int64_t>;
// Of rows of values, those that in every column are the sum of the rows up to the next such, or up
// to the table's edge, above or below. A sum is of three rows or more that are not all zeros.
// In each column it may be off by `slack` times its first column. `no_sums` are sorted.
std::vector<std::size_t> rows_of_sums(const std::vector<Values>& rows, double slack,
                                      const std::vector<std::size_t>& no_sums = {});

}  // namespace layercast::inline scenario
