// A table's clock: the column of times or numbers that its rows are held against.
#pragma once

#include "core/scenario/tables/lag.h"
#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {

// Of a column of the times since the row before.
inline constexpr auto kGapHeading = R"(delta|\b(diff|gap|dt|iat|interval)\b|inter ?arrival|since)";

// What the columns that were read say of one row.
struct PlacedRow {
  double place = 0;  // The packets or rows before it. Below 0 for a stray, which takes no part.
  bool is_lost = false;
};

struct SkippedRows {
  enum class SkipCause {
    kUnknown,
    kTurns,       // Whole turns of the sequence numbers, and so surely lost.
    kSlowOutage,  // No packets, but the time by which the lost ones before them last longer.
  };
  std::size_t row = 0;  // They come before this one, which may be one past the last.
  std::uint64_t count = 0;
  SkipCause cause = SkipCause::kUnknown;
};

struct RowClock {
  std::vector<double> skipped_before() const {  // Each row, and the end.
    std::vector<double> before(places.size());
    for (const SkippedRows& skip : skipped) before[skip.row] += skip.count;
    return before;
  }

  std::size_t column = 0;
  bool is_time = false;  // In a known unit.
  bool counts = false;   // By ones.
  double pause = 1;      // The rows that it cannot tell apart.
  std::vector<SkippedRows> skipped;
  std::vector<std::size_t> late;  // The rows that came too late to be of use.
  std::vector<HeldRow> held;      // Those that were held at all.
  std::vector<double> delays;     // Each row's lag, as far as that came and went.
  Stretch stretch;
  // From each of these rows on, a place lasts so many intervals. It lasts one before and after.
  std::vector<std::pair<std::size_t, double>> steps;
  std::vector<double> places;  // Of each row and then the end, with all rows that take time.
};

// By its heading, or by cells with colons or with seconds since 1970 and a fraction.
bool is_named_as_time(const Table& table, std::size_t column);

// The unit of time that its heading or the row of units gives, in ms.
std::optional<double> stated_unit_ms(const Table& table, std::size_t column);

// They say that it counts ticks or the like, whose length is unknown.
bool has_own_unit(const Table& table, std::size_t column);

// The column of `skips`, or else the unread one that has most to say. `end` is the place after the
// last row. Refuses a time that cannot be read, goes back or is at odds with the interval.
// A time that `where` vouches for, or one beside numbers that show the `skips`, only gives lengths.
std::optional<RowClock> read_clock(const Table& table, std::span<const PlacedRow> rows, double end,
                                   const TraceOptions& options, double turn = 0);

// Tells the trace the end of its column, which a joined piece reads as its own beginning.
void hand_on(const Table& table, const RowClock& clock, TraceFile& trace);

// Says where and how much it skips.
std::string describe_skip(const Table& table, const RowClock& clock, const SkippedRows& skip);
// And asks whether those rows were lost.
[[noreturn]] void refuse_skip(const Table& table, const RowClock& clock, const SkippedRows& skip,
                              double interval_ms);

}  // namespace layercast::inline scenario
