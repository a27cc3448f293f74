// Rows that sum a table up, and are none of its own.
#pragma once

#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {

// By its word, or as a word in the last rows of a column that numbers all other rows.
std::optional<std::size_t> row_of_a_summary(const Table& table, std::size_t column);

// The same of readings, whose own rows may have names too. So a late row takes two of three signs:
// a statistic's word, a name where all others have digits, and a statistic of the readings above.
std::optional<std::size_t> summary_of_readings(const Table& table, std::size_t readings);

}  // namespace layercast::inline scenario
