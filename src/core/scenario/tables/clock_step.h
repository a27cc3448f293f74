// How far a column that steps evenly goes for each row.
#pragma once

#include "core/scenario/tables/clocks.h"
#include "core/scenario/tables/readings.h"

namespace layercast::inline scenario {

// In rows, by which a coarse tick may be short although none is missing.
inline constexpr double kJitterAtAnEdge = 2.5;

// One value of the column, and the rows that share it.
struct Tick {
  std::size_t row = 0;
  double reading = 0;
  double place = 0;
  bool has_loss = false;
};

// Nothing unless most rows that lost nothing have a reading.
std::vector<Tick> ticks_of(const Readings& readings, std::span<const RowSpan> rows);

// A clock without its missteps, if the column has a usual step.
std::optional<Clock> measure_step(const std::vector<Tick>& ticks, const RowPace& pace,
                                  bool is_time);

}  // namespace layercast::inline scenario
