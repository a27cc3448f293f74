// The ways in which a column writes a time or a number.
#pragma once

#include <vector>

#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {

// A number, also with a unit or a range's end behind it, or a time of day or date in seconds. NaN
// for other text.
double reading_of(std::string_view cell);

// Whether its heading or its colons say so.
bool is_named_as_time(const Table& table, std::size_t column);

struct Readings {
  std::vector<double> of_row;
  int colons = 0;  // Of a time of day, also where the column leaves them out, as in 141059.

  // From one reading to the next, through a wrap, midnight, noon or the full hour.
  double step(double from, double to) const;
};

Readings readings_of(const Table& table, std::size_t column);

}  // namespace layercast::inline scenario
