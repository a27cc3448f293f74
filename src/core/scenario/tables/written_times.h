// Times and counters, however a logger spells them.
#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

namespace layercast::inline scenario {

// A time of day or a duration in seconds, or a number as it stands. NaN for other text.
double time_in(std::string_view cell);

struct WrittenTimes {
  // They run on through midnight and wraps. NaN for a cell without one, and none if most are text.
  std::vector<double> values;
  // What 1 may stand for. Empty where the cells are bare numbers.
  std::vector<double> units_ms;
  double turn = 0;  // Of a counter that was seen to come round.
  // The first cell that has digits and no reading, and the first that has two readings.
  std::optional<std::size_t> unreadable, ambiguous;
};

// A counter that falls back to where it began may be the next walk's, unless it `may_wrap`.
WrittenTimes read_times(std::span<const std::string_view> cells, bool may_wrap);

}  // namespace layercast::inline scenario
