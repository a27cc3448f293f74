// Rows that sum up others.
#pragma once

#include <cstdint>
#include <vector>

namespace layercast::inline scenario {

// Of rows of values, those that in every column are the sum of the rows since the last such, of all
// before them, or of the rest of the table. A sum is of three rows or more that are not all zeros.
// In each column it may be off by `slack` times its first column.
std::vector<std::size_t> rows_of_sums(const std::vector<std::vector<std::int64_t>>& rows,
                                      double slack);

}  // namespace layercast::inline scenario
