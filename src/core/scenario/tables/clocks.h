// A column of times or numbers that steps evenly shows where rows are missing or doubled.
#pragma once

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

struct Misstep {
  enum class Kind { kSkips, kStands, kGoesBack };
  Kind kind;
  std::size_t row = 0;
  std::uint64_t missing = 0;  // The rows that it skips before this one.
};

struct Clock {
  double step = 0;         // For each row.
  double rows_a_tick = 1;  // More where it is coarser than the rows, or they come in sets.
  bool counts = false;     // By ones, wherever it does not misstep.
  bool is_stated = false;  // A coarse time, whose ticks have fewer rows than the interval gives.
  bool may_be_minutes = false;  // As 14:58 may.
  double first = 0;             // The readings of those rows.
  double last = 0;
  std::vector<Misstep> missteps;
};

// Nothing unless the column mostly steps evenly. Jitter is no misstep, nor is a delay that the next
// rows make up for, a wrap, midnight, or a stretch that `where` left out. Each row should take
// `interval_ms`, unless that is 0.
std::optional<Clock> read_clock(const Table& table, std::size_t column,
                                std::span<const RowSpan> rows, double interval_ms = 0);

// Refuses the table at that row, and says what the column does there.
[[noreturn]] void refuse_misstep(const Table& table, std::size_t column, const Misstep& misstep,
                                 const std::string& remedy);

}  // namespace layercast::inline scenario
