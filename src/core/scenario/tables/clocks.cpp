#include "core/scenario/tables/clocks.h"

#include <algorithm>
#include <cmath>

#include "core/scenario/tables/median.h"
#include "core/scenario/tables/readings.h"

namespace layercast::inline scenario {
namespace {

// One value of the column, and the rows that share it.
struct Tick {
  std::size_t row = 0;
  double reading = 0;
  double place = 0;
  bool has_loss = false;
};

// Nothing unless most rows that lost nothing have a reading.
std::vector<Tick> ticks_of(const Readings& readings, std::span<const RowSpan> rows) {
  std::vector<Tick> ticks;
  std::size_t unreadable = 0;
  double last = 0;
  double highest = -1;
  for (std::size_t row = 0; row < rows.size(); ++row) {
    if (rows[row].place <= highest) continue;
    highest = rows[row].place;
    const double reading = readings.of_row[row];
    // A lost packet may have a mark in place of its time.
    if (!std::isfinite(reading) || (rows[row].has_loss && reading <= 0 && last > 0)) {
      unreadable += !rows[row].has_loss;
      continue;
    }
    const double step = readings.step(last, reading);
    last = reading;
    if (!ticks.empty() && step == 0) {
      ticks.back().has_loss |= rows[row].has_loss;
    } else {
      ticks.push_back(
          {row, ticks.empty() ? 0 : ticks.back().reading + step, highest, rows[row].has_loss});
    }
  }
  return unreadable > rows.size() / 2 ? std::vector<Tick>() : ticks;
}

// The step at which rows would come every `interval_ms`, in the unit of time that brings it closest
// below this one. 0 if there is none.
double stated_step(double step, double interval_ms) {
  for (const double units_a_ms : {1e6, 1e3, 1.0, 1e-3}) {
    if (interval_ms * units_a_ms < 1.3 * step) return interval_ms * units_a_ms;
  }
  return 0;
}

double mean_near(const std::vector<double>& steps, double usual) {
  double sum = 0;
  double count = 0;
  for (const double step : steps) {
    if (std::abs(step - usual) >= usual / 2) continue;
    sum += step;
    ++count;
  }
  return sum / count;
}

// How long a tick is, if rows share ticks, but fewer of them than would at the `stated` step. Ticks
// that have no row at all do not count, since an outage shows by itself.
std::optional<double> thinned_tick(const std::vector<Tick>& ticks, double stated) {
  constexpr double kLongestDrift = 1.01;
  double tick = INFINITY;
  for (std::size_t at = 1; at < ticks.size(); ++at) {
    if (const double step = ticks[at].reading - ticks[at - 1].reading; step > 0)
      tick = std::min(tick, step);
  }
  double count = 0;
  double rows = 0;
  for (std::size_t at = 2; at < ticks.size(); ++at) {
    if (std::abs(ticks[at].reading - ticks[at - 1].reading - tick) > tick / 2) continue;
    ++count;
    rows += ticks[at].place - ticks[at - 1].place;
  }
  // A tick's edge may cut off one row.
  const bool is_thinned = rows > 1.05 * count && count * tick > kLongestDrift * (rows + 1) * stated;
  return is_thinned ? std::optional(tick) : std::nullopt;
}

// The usual step, if the column has one.
std::optional<Clock> measure(const std::vector<Tick>& ticks, double interval_ms, bool is_time) {
  constexpr std::size_t kLeastTicks = 5;
  if (ticks.size() < kLeastTicks) return std::nullopt;
  std::vector<double> steps;
  std::vector<double> lengths;
  for (std::size_t at = 1; at < ticks.size(); ++at) {
    lengths.push_back(ticks[at].place - ticks[at - 1].place);
    steps.push_back((ticks[at].reading - ticks[at - 1].reading) / lengths.back());
  }
  const auto share = [&](auto holds) {
    return static_cast<double>(std::ranges::count_if(steps, holds)) / std::ssize(steps);
  };
  if (share([](double step) { return step < 0; }) > 0.1) return std::nullopt;
  const double usual = median(steps);
  const double rows_a_tick = median(lengths);
  const double stated = stated_step(usual, interval_ms);
  // A coarse time has no step of its own. Only the interval tells how many rows a tick should have.
  if (stated > 0 && usual < (is_time ? 10 : 1.3) * stated) {
    if (const std::optional<double> tick = thinned_tick(ticks, stated))
      return Clock{.step = stated, .rows_a_tick = *tick / stated, .is_stated = true};
  }
  // A column that skips most of the time still shows its step.
  if (share([](double step) { return step == 1; }) > 0.25) return Clock{1, 1, true};
  const auto is_whole = [&](double step) {
    return std::abs(step / stated - std::max(std::round(step / stated), 1.0)) < 0.25;
  };
  if (rows_a_tick == 1 && stated > 0 && share(is_whole) > 0.9 &&
      share([&](double step) { return step < 1.25 * stated; }) > (is_time ? 0.02 : 0.25)) {
    return Clock{mean_near(steps, stated)};
  }
  if (share([&](double step) { return std::abs(step - usual) < usual / 2; }) < 0.5)
    return std::nullopt;
  return Clock{mean_near(steps, usual), rows_a_tick};
}

// By how many rows each tick is later than those before it explain. Rows that `where` left out
// explain a leap if they are a stretch of this stream. Those of another one also lie where the
// column has no room for them.
std::vector<double> lateness(const Table& table, std::span<const RowSpan> rows,
                             const std::vector<Tick>& ticks, const Clock& clock) {
  std::vector<double> leaps;
  std::vector<double> left_out;
  std::size_t crowded = 0;
  std::size_t roomy = 0;
  for (std::size_t at = 1; at < ticks.size(); ++at) {
    const Tick& before = ticks[at - 1];
    const Tick& tick = ticks[at];
    leaps.push_back((tick.reading - before.reading) / clock.step - (tick.place - before.place));
    left_out.push_back(static_cast<double>(
        table.rows[tick.row].number - table.rows[before.row].number - (tick.row - before.row)));
    if (left_out.back() > 0) ++(leaps.back() < left_out.back() - 0.5 ? crowded : roomy);
  }
  const bool are_another_stream = crowded > 2 && 10 * crowded > roomy;
  std::vector<double> late{0};
  for (std::size_t at = 1; at < ticks.size(); ++at) {
    double excuse = are_another_stream ? 0 : left_out[at - 1];
    for (std::size_t row = ticks[at - 1].row; row < ticks[at].row; ++row)
      excuse += std::max({rows[row].size, rows[row + 1].size, 1.0}) - 1;
    // The file may begin at any time of its first tick.
    if (at == 1)
      excuse += (clock.is_stated ? ticks[1].reading / clock.step : clock.rows_a_tick) - 1;
    late.push_back(late.back() + leaps[at - 1] -
                   std::clamp(leaps[at - 1], 0.0, std::max(excuse, 0.0)));
  }
  return late;
}

double least_of(const std::vector<double>& values, std::size_t begin, std::size_t end) {
  return *std::min_element(&values[begin], values.data() + std::min(end, values.size()));
}

}  // namespace

std::optional<Clock> read_clock(const Table& table, std::size_t column,
                                std::span<const RowSpan> rows, double interval_ms) {
  constexpr double kMostOfARow = 0.75;
  constexpr std::size_t kNear = 4;
  constexpr double kLongestDelay = 4096;
  const Readings readings = readings_of(table, column);
  const std::vector<Tick> ticks = ticks_of(readings, rows);
  if (ticks.empty()) return std::nullopt;
  std::optional<Clock> clock = measure(ticks, interval_ms, is_named_as_time(table, column));
  if (!clock) return clock;
  clock->may_be_minutes = readings.colons == 1;
  clock->first = readings.of_row.front();
  clock->last = readings.of_row[rows.size() - 1];

  // Delays only ever add to lateness, so the least of some neighbours is free of them.
  const std::vector<double> late = lateness(table, rows, ticks, *clock);
  std::vector<double> unexplained{0};  // By the skips that were found.
  double skipped = 0;
  const auto least_before = [&](std::size_t at, std::size_t count) {
    return least_of(unexplained, at - std::min(at, count), at) + skipped;
  };
  // A coarse clock cannot show less than one of its ticks, which jitter stretches by a row or two.
  const double least = kMostOfARow * clock->rows_a_tick;
  for (std::size_t at = 1; at < ticks.size(); ++at) {
    const double leap = late[at] - late[at - 1];
    const auto delay = static_cast<std::size_t>(std::min(2 * std::abs(leap), kLongestDelay));
    const double rows_shared = ticks[at].place - ticks[at - 1].place - clock->rows_a_tick;
    const bool stands = ticks[at].row - ticks[at - 1].row > 1 && rows_shared >= least &&
                        !ticks[at - 1].has_loss && -leap >= least;
    double missing = 0;
    if (clock->is_stated && leap > 0) {
      missing = std::floor(least_of(late, at, at + kNear + delay) - skipped + 0.01);
    } else if (leap >= least) {
      const double lasting = least_of(late, at, at + kNear + delay) - least_before(at, kNear);
      if (lasting >= least) missing = std::max(std::round(std::min(lasting, leap + 0.5)), 1.0);
    } else if (stands || ticks[at].reading < ticks[at - 1].reading) {
      const std::size_t end = std::min(ticks.size(), at + kNear);
      if (least_before(at, kNear + delay) - *std::max_element(&late[at], late.data() + end) >=
          least) {
        clock->missteps.push_back(stands ? Misstep{Misstep::Kind::kStands, ticks[at - 1].row + 1}
                                         : Misstep{Misstep::Kind::kGoesBack, ticks[at].row});
      }
    }
    if (missing >= 1) {
      skipped += missing;
      clock->missteps.push_back({Misstep::Kind::kSkips, ticks[at].row,
                                 static_cast<std::uint64_t>(std::min(missing, 0x1p53))});
    }
    unexplained.push_back(late[at] - skipped);
  }
  // One that stands this often counts something else than rows.
  if (4 * std::ranges::count(clock->missteps, Misstep::Kind::kStands, &Misstep::kind) >
      std::ssize(ticks)) {
    return std::nullopt;
  }
  return clock;
}

void refuse_misstep(const Table& table, std::size_t column, const Misstep& misstep,
                    const std::string& remedy) {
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
