// Holds a file's rows against its clock. A row's *lag* is its time less its place, in intervals.
//
//   lag |    /\        ______/\___   A delay raises it for a while. So do a burst, jitter and a
//       |___/  \______|              coarse clock. Only missing rows raise it for good.
//                     ^
//
// So the least lag from a row to the file's end, its *floor*, counts the rows missing before it.
// That holds for a *steady* sender, whose rows keep coming back to the floor. The lag of any other
// wanders, and only a silence that is longer than its pauses shows missing rows.
#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

namespace layercast::inline scenario {

// One reading of the clock, and the rows that share it.
struct Tick {
  double time = 0;
  double place = 0;  // Of its first row: how many packets or rows came before.
  double last_place = 0;
  std::size_t row = 0;
  std::size_t rows = 1;
};

// There are at least two, and their places rise.
using Ticks = std::span<const Tick>;

inline double gap_before(Ticks ticks, std::size_t at) {
  return ticks[at].time - ticks[at - 1].time;
}
inline double places_before(Ticks ticks, std::size_t at) {
  return ticks[at].place - ticks[at - 1].last_place;
}

// The time from row to row, if rows have ticks of their own that lie whole steps apart. Else 0.
double even_step(Ticks ticks);
// The median time for each place, over stretches of so many places.
double usual_step(Ticks ticks, double places);
// The gap in which most time passes: a tick of a coarse clock, or the pause between two bursts.
double usual_pause(Ticks ticks);
// The same of packets that may be listed by their numbers. A leap to a late one is no pause.
double pause_by_time(Ticks ticks);

// From here on, times are in intervals.

// A step that is this near to the interval is replayed as the interval.
inline constexpr double kSameRate = 0.02;

struct MissingRows {
  std::vector<double> before;  // Each tick.
  bool is_steady = false;
  double step = 1;  // Of a steady sender.
  // If they are missing like clockwork, the step of a slower sender that gives the same file.
  std::optional<double> slower_step;
};

MissingRows find_missing_rows(Ticks ticks);

// The first tick at which the time goes back or stands still, so that the lag falls for good.
std::optional<std::size_t> find_repeated_rows(Ticks ticks);

struct HeldRow {
  std::size_t row;
  double wait;
};

// A long wait comes at once and ends in a burst. A lag that comes or goes slowly is the sender's
// own pace: a slow spell, and then a fast one. But what an outage alone makes up for counts as a
// wait, since nothing shows that the sender was fast then. No row may be missing.
struct Waits {
  std::vector<double> of_ticks;
  double blur = 0;
  bool has_slow_spell = false;
  std::vector<HeldRow> before_outages;  // Those whose waits show only in that way.
};

Waits find_waits(Ticks ticks, double interval_ms);

// The rows whose lag rose by over `most` at once, until it fell back in a burst or they were
// overtaken. Here each tick is one row, and their times need not rise.
std::vector<HeldRow> find_held_rows(Ticks ticks, double most);
// By how much each of these rows lags more than some before it and some after it. Neither a drift
// nor a clock that was set gives it any.
std::vector<double> passing_lags(Ticks ticks, std::size_t rows);

// From this tick on, each place lasts so many intervals.
struct RateChange {
  std::size_t tick;
  double step;
};

// Few of them, which together follow the clock to within its blur. No row may be missing.
std::vector<RateChange> find_rate_changes(Ticks ticks, const Waits& waits);

}  // namespace layercast::inline scenario
