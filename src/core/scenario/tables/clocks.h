// A column of times or numbers that steps evenly shows where rows are missing or doubled.
#pragma once

#include <cmath>
#include <optional>
#include <span>
#include <vector>

#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {

// What the columns that were read say of one row.
struct RowSpan {
  double place = 0;  // In usual rows from the start. A row is passed over unless it is the highest.
  // It holds as much as so many usual rows, so a running total or a late report may leap by that.
  double size = 1;
  bool has_loss = false;  // So a total of what arrived may stand still.
};

// From the first row that has a place to the last. One that was left out has none.
Range placed_rows(std::span<const RowSpan> rows);

struct Misstep {
  // It lags where the rows of another stream go on before the first row, or after the last.
  enum class Kind { kSkips, kLags, kStands, kGoesBack };
  Kind kind;
  std::size_t row = 0;
  std::uint64_t missing = 0;  // The rows that it skips before this one.
};

struct Clock {
  double step = 0;           // For each row.
  double rows_a_tick = 1;    // More where it is coarser than the rows, or they come in sets.
  bool counts = false;       // By ones, wherever it does not misstep.
  bool is_stated = false;    // A coarse or jittery time, with fewer rows than the interval gives.
  bool rate_varies = false;  // A coarse time, whose ticks often have too many rows, and too few.
  // Above 1, a row takes that many intervals on average, and jitter may hide missing ones.
  double slowness = 1;
  double least_skip = INFINITY;  // In rows, where ticks are even enough to show a part of one.
  double usual_pause = 0;        // Between rows that come unevenly, as in bursts.
  double longest_pause = 0;
  // Now and then a row takes one tick more or less, which looks like a missing or doubled row.
  bool rounds_seldom = false;
  double made_up = 0;     // The rows that it skips, but whose packets the rows beside them hold.
  std::size_t falls = 0;  // Also those that the next rows make up for.
  Notation notation;
  double first = 0;  // The readings of the outermost rows that have a place.
  double last = 0;
  std::vector<Misstep> missteps;
};

struct RowPace {
  double interval_ms = 0;  // Of each row, or 0 if it is not known.
  // By sequence numbers, which themselves show how many rows a coarse tick lacks.
  bool rows_are_numbered = false;
  double turn = 0;  // Of those numbers, which do not show an outage's whole turns.
};

// By what factor a step differs from the interval, in seconds or in a unit that is a power of a
// thousand from them.
double off_interval(double step, double interval_ms);
bool is_interval(double step, double interval_ms);

// With fewer, a column shows no step.
inline constexpr std::size_t kLeastTicks = 5;

// Nothing unless the column mostly steps evenly. Jitter is no misstep, nor is a delay that the next
// rows make up for, a pause between bursts, a wrap, midnight, or a stretch that `where` left out.
std::optional<Clock> read_clock(const Table& table, std::size_t column,
                                std::span<const RowSpan> rows, const RowPace& pace = {});

// Refuses the table at that row, and says what the column does there.
[[noreturn]] void refuse_misstep(const Table& table, std::size_t column, const Misstep& misstep,
                                 const std::string& remedy);

}  // namespace layercast::inline scenario
