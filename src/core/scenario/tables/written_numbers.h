// Numbers whose cells change their shape as they grow. Each reader gives nothing unless all cells
// with a digit are of its kind, and NaN for the others.
#pragma once

#include <vector>

#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {

// Such as 980ms, 1m59.02s or PT2M, in seconds. Nothing if the column has only one unit.
std::vector<double> durations_in(const Table& table, std::size_t column);

// Such as 980 and 1,020. Nothing if each has one separator, which may be a decimal mark.
std::vector<double> grouped_numbers_in(const Table& table, std::size_t column);

}  // namespace layercast::inline scenario
