#include "core/scenario/tables/clocks.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "core/scenario/tables/clock_step.h"
#include "core/scenario/tables/uneven_rows.h"

namespace layercast::inline scenario {
namespace {

constexpr double kMostOfARow = 0.75;
constexpr double kLongestDelay = 4096;

// By how many rows each tick is later than those before it explain. Rows that `where` left out
// explain a leap if they are a stretch of this stream, and no outage. Those of another one also lie
// where the column has no room for them. What large rows explain is added to the clock's `made_up`.
std::vector<double> lateness(const Table& table, std::span<const RowSpan> rows,
                             const std::vector<Tick>& ticks, Clock& clock) {
  std::vector<double> leaps;
  std::vector<double> left_out;
  std::size_t crowded = 0;
  std::size_t roomy = 0;
  for (std::size_t at = 1; at < ticks.size(); ++at) {
    const Tick& before = ticks[at - 1];
    const Tick& tick = ticks[at];
    leaps.push_back((tick.reading - before.reading) / clock.step - (tick.place - before.place));
    left_out.push_back(0);
    for (std::size_t row = before.row + 1; row <= tick.row; ++row) {
      if (!table.rows[row].follows_outage)
        left_out.back() +=
            static_cast<double>(table.rows[row].number) - table.rows[row - 1].number - 1;
    }
    if (left_out.back() > 0) ++(leaps.back() < left_out.back() - 0.5 ? crowded : roomy);
  }
  const bool are_another_stream = crowded > 2 && 10 * crowded > roomy;
  std::vector<double> late{0};
  for (std::size_t at = 1; at < ticks.size(); ++at) {
    double excuse = are_another_stream ? 0 : left_out[at - 1];
    // The file may begin at any time of its first tick.
    if (at == 1) excuse += clock.rows_a_tick - 1;
    const double leap = leaps[at - 1] - std::clamp(leaps[at - 1], 0.0, std::max(excuse, 0.0));
    double held = 0;
    for (std::size_t row = ticks[at - 1].row; row < ticks[at].row; ++row)
      held += std::max({rows[row].size, rows[row + 1].size, 1.0}) - 1;
    held = std::clamp(leap, 0.0, held);
    if (held >= kMostOfARow) clock.made_up += held;
    late.push_back(late.back() + leap - held);
  }
  return late;
}

double least_of(const std::vector<double>& values, std::size_t begin, std::size_t end) {
  return *std::min_element(&values[begin], values.data() + std::min(end, values.size()));
}

// How many ticks after this one may make up for its delay of so many rows.
std::size_t ticks_to_make_up(const std::vector<Tick>& ticks, std::size_t at, double rows) {
  constexpr double kFewTicks = 8;
  if (!(rows >= 0.5)) return 0;
  const double place = ticks[at].place + std::min(2 * rows, kLongestDelay);
  const std::size_t end = std::ranges::upper_bound(ticks, place, {}, &Tick::place) - ticks.begin();
  return std::max(end - 1 - at, static_cast<std::size_t>(std::min(2 * rows, kFewTicks)));
}

// The tick up to which the rows after a gap come at over twice their pace, as those that waited do.
// Rows that are only somewhat faster are a sender's own.
std::size_t end_of_rush(const std::vector<Tick>& ticks, const std::vector<double>& late,
                        std::size_t begin, std::size_t end) {
  const auto ahead = [&](std::size_t at) { return late[at] + ticks[at].place / 2; };
  std::size_t last = begin;
  for (std::size_t at = begin; at < std::min(end, ticks.size()); ++at) {
    if (ahead(at) < ahead(last)) last = at;
  }
  return last;
}

// Whether ticks often come early, which no missing row explains.
bool wavers(const std::vector<double>& late) {
  std::size_t early = 0;
  for (std::size_t at = 1; at < late.size(); ++at) early += late[at] - late[at - 1] < -0.1;
  return early > 2 && 50 * early > late.size();
}

std::optional<Clock> clock_in(const Table& table, std::span<const RowSpan> rows,
                              const std::vector<Tick>& ticks, const RowPace& pace, bool is_time) {
  constexpr double kSlowestSender = 2;
  constexpr double kNearlyNone = 0.2;
  std::optional<Clock> clock = measure_step(ticks, pace, is_time);
  if (!clock) return clock;
  if (!pace.rows_are_numbered && pace.interval_ms > 0)
    clock = by_stretches(ticks, *clock, pace.interval_ms, is_time);
  for (std::size_t at = 1; at < ticks.size(); ++at)
    clock->falls += ticks[at].reading < ticks[at - 1].reading;

  // Delays only ever add to lateness, so the least of some neighbours is free of them.
  const std::vector<double> late = lateness(table, rows, ticks, *clock);
  const bool is_wavering = clock->rows_a_tick == 1 && wavers(late);
  const std::size_t near = is_wavering ? 32 : 4;
  std::vector<double> unexplained{0};  // By the skips that were found.
  double skipped = 0;
  const auto least_before = [&](std::size_t at, std::size_t count) {
    return least_of(unexplained, at - std::min(at, count), at) + skipped;
  };
  const double least = clock->rounds_seldom ? 2 * kMostOfARow : kMostOfARow * clock->rows_a_tick;
  for (std::size_t at = 1; at < ticks.size(); ++at) {
    const double leap = late[at] - late[at - 1];
    const std::size_t delay =
        ticks_to_make_up(ticks, at, leap > 0 ? std::max(leap, late[at] - least_before(at, 2)) : 0);
    const double rows_shared = ticks[at].place - ticks[at - 1].place - clock->rows_a_tick;
    const bool stands = ticks[at].row - ticks[at - 1].row > 1 && rows_shared >= least &&
                        clock->longest_pause == 0 && !ticks[at - 1].has_loss && -leap >= least;
    // An outage that ends within a coarse tick began in one before it.
    const bool runs_on = clock->rows_a_tick > 1 && !clock->is_stated && !clock->missteps.empty() &&
                         clock->missteps.back().missing > 0 &&
                         clock->missteps.back().row == ticks[at - 1].row;
    const double least_skip =
        std::min(least, runs_on && !pace.rows_are_numbered ? kJitterAtAnEdge : clock->least_skip);
    const double shown = ticks[at].place - rows[ticks[at].row - 1].place - 1;
    double missing = 0;
    if (clock->is_stated && leap > 0) {
      // Time that was gained earlier, as by a key frame, makes up for no silence.
      const bool is_silence =
          leap > 2 * std::max(clock->rows_a_tick, clock->longest_pause / clock->step);
      const double before = is_silence ? std::min(skipped, late[at - 1]) : skipped;
      missing = std::floor(least_of(late, at, at + near + delay) - before + 0.01);
    } else if (leap >= least_skip) {
      // Through a gap that the numbers show, the sender need not have kept its mean rate.
      const double shared = ticks[at].place - ticks[at - 1].place - shown;
      const bool is_long =
          leap + (clock->longest_pause > 0 ? shared : 1) - clock->longest_pause / clock->step >
          (rows[ticks[at].row - 1].place < 0 ? 0 : std::min(kSlowestSender * shown, pace.turn / 2));
      // At the end, no rows are left to make up for a delay that is usual here.
      const double before =
          is_wavering && at + near / 2 > ticks.size()
              ? skipped + std::ranges::max(std::span(unexplained).last(std::min(at, near)))
              : least_before(at, near);
      const std::size_t rush = end_of_rush(ticks, late, at, at + delay + 1);
      if (is_long && clock->longest_pause > 0 && !pace.rows_are_numbered) {
        // Uneven rows make up for a gap only in a rush. Unless that is nearly whole, all counts.
        if (late[rush] - before >= std::max(least_skip, kNearlyNone * leap))
          missing = std::max(std::round(leap + shared - clock->usual_pause / clock->step), 1.0);
      } else if (is_long && clock->rate_varies) {
        if (late[rush] - before >= least_skip)
          missing = std::round(std::min(late[rush] - before, leap));
      } else if (is_long && least_of(late, at, at + near + delay) - before >= least_skip) {
        const double lasting = least_of(late, at, rush + near) - before;
        missing = std::max(std::round(std::min(lasting, leap + 0.5)), 1.0);
      }
    } else if (stands || ticks[at].reading < ticks[at - 1].reading) {
      const std::size_t end = std::min(ticks.size(), at + near);
      const auto back = static_cast<std::size_t>(std::min(kLongestDelay, 2 * std::abs(leap)));
      if (least_before(at, near + back) - *std::max_element(&late[at], late.data() + end) >=
          least) {
        clock->missteps.push_back(stands ? Misstep{Misstep::Kind::kStands, ticks[at - 1].row + 1}
                                         : Misstep{Misstep::Kind::kGoesBack, ticks[at].row});
      }
    }
    // Numbers show what a thin tick lacks. Only an empty one can hide more.
    const double ticks_apart =
        (ticks[at].reading - ticks[at - 1].reading) / clock->step / clock->rows_a_tick;
    if (missing >= 1 && (!pace.rows_are_numbered || ticks_apart > 2 * kMostOfARow)) {
      skipped += missing;
      if (!runs_on) clock->missteps.push_back({Misstep::Kind::kSkips, ticks[at].row});
      clock->missteps.back().missing += static_cast<std::uint64_t>(std::min(missing, 0x1p52));
    }
    // A coarse tick may have begun in the gap before its first row.
    unexplained.push_back(late[at] - skipped + std::clamp(shown, 0.0, clock->rows_a_tick - 1));
  }
  // Rows that were only late made up for no time.
  clock->made_up = std::max(clock->made_up + std::min(unexplained.back(), 0.0), 0.0);
  // One that stands this often counts something else than rows.
  if (4 * std::ranges::count(clock->missteps, Misstep::Kind::kStands, &Misstep::kind) >
      std::ssize(ticks)) {
    return std::nullopt;
  }
  return clock;
}

}  // namespace

double off_interval(double step, double interval_ms) {
  const double units = std::log10(step / interval_ms) / 3;
  return std::pow(1000, std::abs(units - std::round(units)));
}

bool is_interval(double step, double interval_ms) {
  return off_interval(step, interval_ms) < 1.318;
}

Range placed_rows(std::span<const RowSpan> rows) {
  Range placed{0, rows.size()};
  while (!placed.empty() && rows[placed.begin].place < 0) ++placed.begin;
  while (!placed.empty() && rows[placed.end - 1].place < 0) --placed.end;
  return placed;
}

std::optional<Clock> read_clock(const Table& table, std::size_t column,
                                std::span<const RowSpan> rows, const RowPace& pace) {
  const auto changes_by = [&](const auto& at) {
    std::size_t changes = 0;
    for (std::size_t row = 1; row < rows.size(); ++row) changes += at(row) != at(row - 1);
    return changes;
  };
  const std::size_t in_text = changes_by([&](std::size_t row) { return table.cell(row, column); });
  const bool is_time = !table.rows.empty() && is_named_as_time(table, column);
  // A reading that passes over some digits changes less often, and one that takes a carry for a
  // leap has another step than the interval, more falls or missteps, or bursts. None of them may
  // prevail.
  const auto flaws = [&](const Clock& clock) {
    return std::tuple(!is_interval(clock.step, pace.interval_ms), clock.falls,
                      clock.missteps.size(), clock.longest_pause > 0);
  };
  const Range placed = placed_rows(rows);
  std::optional<Clock> best;
  std::size_t most_changes = 0;
  offer_readings(table, column, [&](const Readings& readings) {
    const std::size_t changes = changes_by([&](std::size_t row) {
      return std::isnan(readings.of_row[row]) ? INFINITY : readings.of_row[row];
    });
    if (changes < most_changes) return false;
    std::optional<Clock> clock = clock_in(table, rows, ticks_of(readings, rows), pace, is_time);
    if (!clock) return false;
    if (best && changes == most_changes && flaws(*clock) >= flaws(*best)) return false;
    clock->notation = readings;
    clock->first = readings.of_row[placed.begin];
    clock->last = readings.of_row[placed.end - 1];
    best = std::move(clock);
    most_changes = changes;
    return best->missteps.empty() && best->longest_pause == 0 && changes >= in_text;
  });
  return best;
}

void refuse_misstep(const Table& table, std::size_t column, const Misstep& misstep,
                    const std::string& remedy) {
  if (misstep.kind == Misstep::Kind::kLags) {
    table.refuse(
        fmt::format("by {}, the rows that `where` leaves out go on for {} {} this line. {}",
                    table.describe(column), counted(misstep.missing, "row"),
                    misstep.row > 0 ? "after" : "before", remedy),
        std::min(misstep.row, table.rows.size() - 1));
  }
  const std::string what = misstep.kind == Misstep::Kind::kSkips
                               ? "skips " + counted(misstep.missing, "row")
                           : misstep.kind == Misstep::Kind::kStands ? "stands still"
                                                                    : "goes back";
  const std::string before =
      misstep.row > 0 ? in_quotes(table.cell(misstep.row - 1, column)) : "the previous file's end";
  table.refuse(fmt::format("{} {}, from {} to {}. {}", table.describe(column), what, before,
                           in_quotes(table.cell(misstep.row, column)), remedy),
               misstep.row);
}

}  // namespace layercast::inline scenario
