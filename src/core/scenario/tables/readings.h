// The ways in which a column writes a time or a number.
#pragma once

#include <functional>
#include <vector>

#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {

// A number, also in brackets, in hexadecimal, or with a unit or a range's end behind it. Or a time
// with colons, and its date, in seconds. NaN for other text.
double reading_of(std::string_view cell);

// Whether its heading or its colons say so.
bool is_named_as_time(const Table& table, std::size_t column);
// Whether it holds the hours or minutes of a time, which is read in its column of seconds.
bool leads_a_time(const Table& table, std::size_t column);

struct Readings : Notation {
  std::vector<double> of_row;
};

// Offers each way in which the column can be read, the likeliest first, until `take` returns true.
void offer_readings(const Table& table, std::size_t column,
                    const std::function<bool(const Readings&)>& take);

}  // namespace layercast::inline scenario
