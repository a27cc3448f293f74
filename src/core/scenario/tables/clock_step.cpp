#include "core/scenario/tables/clock_step.h"

#include <algorithm>
#include <cmath>

#include "core/scenario/tables/median.h"
#include "core/scenario/tables/uneven_rows.h"

namespace layercast::inline scenario {
namespace {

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

// Where rows share ticks. The first tick may be only a part of one, and so may those beside an
// outage. A long outage multiplies any error that they would add.
double mean_of_whole_ticks(const std::vector<Tick>& ticks, double usual, double rows_a_tick) {
  std::vector<double> gaps;
  for (std::size_t at = 1; at < ticks.size(); ++at)
    gaps.push_back(ticks[at].reading - ticks[at - 1].reading);
  const double tick = median(gaps);
  const auto is_usual = [&](std::size_t at) { return std::abs(gaps[at] - tick) < tick / 2; };
  double time = 0;
  double rows = 0;
  for (std::size_t at = 1; at < gaps.size(); ++at) {
    const double length = ticks[at + 1].place - ticks[at].place;
    // A tick need not hold a whole number of rows.
    const bool is_whole =
        std::abs(length - rows_a_tick) <= 1 || std::abs(gaps[at] / length - usual) < usual / 2;
    if (!is_usual(at - 1) || !is_usual(at) || !is_whole) continue;
    time += gaps[at];
    rows += length;
  }
  return rows > 0 ? time / rows : usual;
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

// Where the column's own ticks are about as long as a row, rows take one or two of them, or none,
// and only the mean is their step. Nothing unless that is the interval, and the usual step is not.
std::optional<Clock> rounded_clock(const std::vector<Tick>& ticks, double usual, bool is_one_tick,
                                   double interval_ms) {
  constexpr double kDaysInMs = 1 / 86'400'000.0;
  for (const double units_a_ms : {1e6, 1e3, 1.0, 1e-3, kDaysInMs}) {
    const double stated = interval_ms * units_a_ms;
    const double apart = std::abs(usual / stated - 1);
    if (stated < usual / 2 || stated > 2 * usual || apart < (is_one_tick ? 1e-4 : 0.02)) continue;
    double sum = 0;
    double rows = 0;
    for (std::size_t at = 1; at < ticks.size(); ++at) {
      const double step = ticks[at].reading - ticks[at - 1].reading;
      const double length = ticks[at].place - ticks[at - 1].place;
      if (std::abs(step - length * stated) >= std::max(usual, stated)) continue;
      sum += step;
      rows += length;
    }
    const double off = std::abs(sum / (rows * stated) - 1);
    const bool is_exact = off * rows * stated < 1.5 * usual;  // But for rounding.
    if (!(off < 0.01 && (is_exact || off < apart / 2))) continue;
    return Clock{.step = is_exact ? stated : sum / rows, .rounds_seldom = is_one_tick};
  }
  return std::nullopt;
}

std::optional<Clock> even_clock(const std::vector<Tick>& ticks, const RowPace& pace, bool is_time) {
  const double interval_ms = pace.rows_are_numbered ? 0 : pace.interval_ms;
  std::vector<double> steps;
  std::vector<double> lengths;
  for (std::size_t at = 1; at < ticks.size(); ++at) {
    lengths.push_back(ticks[at].place - ticks[at - 1].place);
    steps.push_back((ticks[at].reading - ticks[at - 1].reading) / lengths.back());
  }
  const auto share = [&](auto holds) {
    return static_cast<double>(std::ranges::count_if(steps, holds)) / std::ssize(steps);
  };
  const double usual = median(steps);
  const double rows_a_tick = median(lengths);
  const double stated = stated_step(usual, interval_ms);
  // A coarse time has no step of its own. Only the interval tells how many rows a tick should have.
  const bool may_be_time = stated > 0 && usual < (is_time ? 10 : 1.3) * stated;
  const bool rate_varies = may_be_time && has_varying_rate(ticks, stated, interval_ms);
  if (may_be_time && !rate_varies) {
    if (const std::optional<double> tick = thinned_tick(ticks, stated))
      return Clock{.step = stated, .rows_a_tick = *tick / stated, .is_stated = true};
  }
  if (rows_a_tick == 1) {
    const bool is_one_tick =
        share([&](double step) { return std::abs(step / usual - 1) < 1e-6; }) > 0.9;
    if (std::optional<Clock> clock = rounded_clock(ticks, usual, is_one_tick, interval_ms))
      return clock;
  }
  if (is_time || usual != 1) {
    if (std::optional<Clock> clock = bursty_clock(ticks, usual, pace)) return clock;
  }
  // A column that skips most of the time still shows its step.
  const bool mostly_stands = rows_a_tick > 1 && usual < 1;
  if (!mostly_stands && share([](double step) { return step == 1; }) > 0.25)
    return Clock{1, 1, true};
  const auto is_whole = [&](double step) {
    return std::abs(step / stated - std::max(std::round(step / stated), 1.0)) < 0.25;
  };
  if (rows_a_tick == 1 && stated > 0 && share(is_whole) > 0.9 &&
      share([&](double step) { return step < 1.25 * stated; }) > (is_time ? 0.02 : 0.25)) {
    return Clock{mean_near(steps, stated)};
  }
  if (share([&](double step) { return std::abs(step - usual) < usual / 2; }) < 0.5)
    return std::nullopt;
  Clock clock{
      rows_a_tick > 1 ? mean_of_whole_ticks(ticks, usual, rows_a_tick) : mean_near(steps, usual),
      rows_a_tick};
  clock.rate_varies = rate_varies && rows_a_tick > 1;
  if (rows_a_tick > 1 && is_interval(clock.step, interval_ms)) {
    // Jitter moves a row or two across a tick's edge. How many, the other ticks tell.
    for (double& length : lengths) length = std::abs(length - rows_a_tick);
    const auto most = lengths.begin() + 9 * (std::ssize(lengths) - 1) / 10;
    std::ranges::nth_element(lengths, most);
    clock.least_skip = std::max(kJitterAtAnEdge, 3 * *most);
  }
  return clock;
}

}  // namespace

std::vector<Tick> ticks_of(const Readings& readings, std::span<const RowSpan> rows) {
  constexpr double kLargestReading = 1e100;  // So that their steps and sums stay finite.
  std::vector<Tick> ticks;
  std::size_t unreadable = 0;
  double last = 0;
  double highest = -1;
  for (std::size_t row = 0; row < rows.size(); ++row) {
    if (rows[row].place <= highest) continue;
    highest = rows[row].place;
    const double reading = readings.of_row[row];
    // A lost packet may have a mark in place of its time.
    const bool is_mark = rows[row].has_loss && reading <= 0 && last > 0 && readings.turn == 0;
    if (!(std::abs(reading) < kLargestReading) || is_mark) {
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

std::optional<Clock> measure_step(const std::vector<Tick>& ticks, const RowPace& pace,
                                  bool is_time) {
  // An outage can hide within a longer tick, so there the rows of each must be counted.
  constexpr double kLongestTickMs = 500;
  constexpr double kFarOff = 2;
  constexpr std::size_t kLeastUnevenTicks = 32;
  std::size_t falls = 0;
  for (std::size_t at = 1; at < ticks.size(); ++at)
    falls += ticks[at].reading < ticks[at - 1].reading;
  if (ticks.size() < kLeastTicks || 10 * falls > ticks.size() - 1) return std::nullopt;
  std::optional<Clock> even = even_clock(ticks, pace, is_time);
  if (pace.rows_are_numbered || pace.interval_ms == 0 || ticks.size() < kLeastUnevenTicks)
    return even;
  if (even && (even->longest_pause > 0 || even->counts ||
               even->rows_a_tick * pace.interval_ms > kLongestTickMs))
    return even;
  const Clock uneven = uneven_clock(ticks, pace.interval_ms);
  const bool fits = is_interval(uneven.step, pace.interval_ms);
  if (!even) return fits || (is_time && uneven.step > 0) ? std::optional(uneven) : std::nullopt;
  // The usual step is that within bursts, whose mean rate may be well off the interval.
  if (is_time && off_interval(even->step, pace.interval_ms) > kFarOff &&
      off_interval(uneven.step, pace.interval_ms) < kFarOff)
    return uneven;
  // Doubled rows lower the mean step, but not that of the ticks of usual length.
  std::vector<double> steps;
  bool has_crowds = false;
  for (std::size_t at = 1; at < ticks.size(); ++at) {
    const double rows = ticks[at].place - ticks[at - 1].place;
    steps.push_back((ticks[at].reading - ticks[at - 1].reading) / rows);
    has_crowds |= rows > 2 * even->rows_a_tick + 1;
  }
  // As where a key frame's many packets share one time.
  const bool usual_is_too_slow = has_crowds && uneven.step < 0.95 * even->step &&
                                 off_interval(uneven.step, pace.interval_ms) < 1.02;
  const double step = std::max(even->step, median(steps));
  return fits && (usual_is_too_slow || has_varying_rate(ticks, step, pace.interval_ms)) ? uneven
                                                                                        : even;
}

}  // namespace layercast::inline scenario
