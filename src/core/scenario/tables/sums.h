// Rows that sum up others.
#pragma once

#include <cstdint>
#include <vector>

namespace layercast::inline scenario {

// Of rows of values, those that in every column are the sum of the rows up to the next such, or up
// to the table's edge, above or below. A sum is of three rows or more that are not all zeros.
// In each column it may be off by `slack` times its first column. `no_sums` are sorted.
std::vector<std::size_t> rows_of_sums(const std::vector<std::vector<std::int64_t>>& rows,
                                      double slack, const std::vector<std::size_t>& no_sums = {});

}  // namespace layercast::inline scenario
