#include "core/scenario/tables/uneven_rows.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "core/scenario/tables/median.h"

namespace layercast::inline scenario {
namespace {

constexpr double kLongestPause = 1.5;
constexpr double kRowsInAStretch = 128;
constexpr double kLeastChange = 0.02;  // Of the rate.

// The times between ticks, the shortest first. A few outages take no part.
std::vector<double> sorted_gaps(const std::vector<Tick>& ticks) {
  constexpr std::size_t kFewOutages = 4;
  std::vector<double> gaps;
  for (std::size_t at = 1; at < ticks.size(); ++at)
    gaps.push_back(std::max(ticks[at].reading - ticks[at - 1].reading, 0.0));
  std::ranges::sort(gaps);
  gaps.resize(gaps.size() - std::min(kFewOutages, gaps.size() - 1));
  return gaps;
}

// That share of the time passes in gaps up to this one.
double gap_after(const std::vector<double>& gaps, double share) {
  double left = share * std::accumulate(gaps.begin(), gaps.end(), 0.0);
  return *std::find_if(gaps.begin(), gaps.end() - 1,
                       [&](double gap) { return (left -= gap) <= 0; });
}

// The short pauses tell whether they scatter, as outages add only long ones. If they do, an outage
// must stand apart from them.
double longest_of(std::span<const double> pauses, double usual) {
  constexpr double kScattered = 0.8;
  // Of rows that come at random, one in twenty million follows a longer pause.
  constexpr double kLongestByChance = 10;
  if (pauses[pauses.size() / 10] > kScattered * pauses[pauses.size() / 2])
    return kLongestPause * usual;
  double last = usual;
  for (const double pause : pauses) {
    if (pause < kLongestPause * last) last = std::max(last, pause);
  }
  return std::min(2 * last, kLongestByChance * usual);
}

Clock clock_with_pause(const std::vector<Tick>& ticks, const std::vector<double>& gaps,
                       double pause) {
  const std::span pauses(std::ranges::lower_bound(gaps, pause / kLongestPause), gaps.end());
  const double longest = longest_of(pauses, pause);
  // Only a burst with its pause tells the rate.
  double time = 0;
  double rows = 0;
  for (std::size_t at = 1, began = 0; at < ticks.size(); ++at) {
    const double gap = ticks[at].reading - ticks[at - 1].reading;
    if (gap < pauses.front()) continue;
    const Tick& first = ticks[std::exchange(began, at)];
    if (gap > longest) continue;
    time += ticks[at].reading - first.reading;
    rows += ticks[at].place - first.place;
  }
  return {.step = rows > 0 ? time / rows : NAN, .usual_pause = pause, .longest_pause = longest};
}

// By how many rows each stretch is later than the one before it, against that step. Its earliest
// tick stands for it, which was not delayed.
std::vector<double> moves_of(const std::vector<Tick>& ticks, double step) {
  std::vector<double> earliest;
  double began = -INFINITY;
  for (const Tick& tick : ticks) {
    if (tick.place - began >= kRowsInAStretch) {
      began = tick.place;
      earliest.push_back(INFINITY);
    }
    earliest.back() = std::min(earliest.back(), tick.reading / step - tick.place);
  }
  std::adjacent_difference(earliest.begin(), earliest.end(), earliest.begin());
  earliest.erase(earliest.begin());
  return earliest;
}

// Whether rows often get earlier (-1) or later (1) for good, by over so many in a stretch.
bool often_moves(const std::vector<double>& moves, int direction, double rows = 0) {
  const auto count =
      std::ranges::count_if(moves, [&](double move) { return direction * move > rows; });
  return count > 2 && 10 * count > std::ssize(moves) + 1;
}

// The interval, in the unit of time that is closest to that step.
double in_unit_of(double step, double interval_ms) {
  return interval_ms * std::pow(1000, std::round(std::log10(step / interval_ms) / 3));
}

// Whether delays often last until the next row is due, so that a late row looks like a missing one.
bool jitters(const std::vector<Tick>& ticks, double step) {
  double odd = 0;
  double crowded = 0;
  for (std::size_t at = 1; at < ticks.size(); ++at) {
    const double steps = (ticks[at].reading - ticks[at - 1].reading) / step;
    odd += std::abs(steps - std::round(steps)) > 0.25;
    crowded += ticks[at].place - ticks[at - 1].place - (steps > 0.25);
  }
  return 4 * odd > std::ssize(ticks) && 20 * crowded > ticks.back().place - ticks.front().place;
}

}  // namespace

Clock uneven_clock(const std::vector<Tick>& ticks, double interval_ms) {
  const std::vector<double> gaps = sorted_gaps(ticks);
  // Most of the time may pass in outages.
  for (const double share : {0.5, 0.25, 0.1}) {
    Clock clock = clock_with_pause(ticks, gaps, gap_after(gaps, share));
    if (is_interval(clock.step, interval_ms)) return clock;
  }
  return clock_with_pause(ticks, gaps, gap_after(gaps, 0.5));
}

std::optional<Clock> bursty_clock(const std::vector<Tick>& ticks, double usual,
                                  const RowPace& pace) {
  if (pace.interval_ms == 0 || is_interval(usual, pace.interval_ms)) return std::nullopt;
  const std::vector<double> gaps = sorted_gaps(ticks);
  // Half of the time passes in pauses, or a quarter if bursts are slow.
  const double pause = gap_after(gaps, gap_after(gaps, 0.5) >= 2 * usual ? 0.5 : 0.75);
  Clock clock = clock_with_pause(ticks, gaps, pause);
  if (!(clock.step >= 1.3 * usual) || pause < 2 * usual) return std::nullopt;
  if (!pace.rows_are_numbered && !is_interval(clock.step, pace.interval_ms)) return std::nullopt;
  // Sequence numbers show a lost burst by themselves, so their pauses may vary more.
  if (pace.rows_are_numbered)
    clock.longest_pause = std::max(clock.longest_pause, 3 * kLongestPause * pause);
  return clock;
}

bool has_varying_rate(const std::vector<Tick>& ticks, double step, double interval_ms) {
  const double stated = in_unit_of(step, interval_ms);
  return often_moves(moves_of(ticks, (1 - kLeastChange) * std::min(step, stated)), -1) &&
         often_moves(moves_of(ticks, (1 + kLeastChange) * std::max(step, stated)), 1);
}

Clock by_stretches(const std::vector<Tick>& ticks, Clock clock, double interval_ms, bool is_time) {
  constexpr double kBlur = kLeastChange * kRowsInAStretch;
  constexpr double kSlowestTime = 3;
  constexpr std::size_t kLeastMoves = 3;
  const bool has_pauses = clock.longest_pause > 0;
  if (clock.is_stated || clock.rounds_seldom || !(has_pauses || jitters(ticks, clock.step)) ||
      ticks.back().place - ticks.front().place < (kLeastMoves + 1) * kRowsInAStretch)
    return clock;
  // Jitter that is skewed biases the usual step. A few outages take no part in a median.
  std::vector<double> steps;
  for (std::size_t at = 0, end = 0; at < ticks.size(); ++at) {
    while (end < ticks.size() && ticks[end].place - ticks[at].place < kRowsInAStretch) ++end;
    if (end == ticks.size()) break;
    steps.push_back((ticks[end].reading - ticks[at].reading) /
                    (ticks[end].place - ticks[at].place));
  }
  const double mean = median(steps);
  if (!(mean > 0)) return clock;
  const double stated = in_unit_of(mean, interval_ms);
  const std::vector<double> own = moves_of(ticks, mean);
  const std::vector<double> moves = moves_of(ticks, stated);
  if (moves.size() < kLeastMoves) return clock;
  const bool is_steady = !often_moves(own, -1, kBlur / 2);
  const bool lags = std::ranges::min(moves) > -kBlur && often_moves(moves, 1, kBlur) &&
                    mean < kSlowestTime * stated;
  const bool is_slow = mean > (1 + kLeastChange / 2) * stated;
  if (lags && is_time && !(is_steady && is_slow)) {
    clock.step = stated;
    clock.is_stated = true;
  } else if (lags) {
    clock.slowness = (ticks.back().reading - ticks.front().reading) / stated /
                     (ticks.back().place - ticks.front().place);
  }
  if (is_steady && !has_pauses && !clock.is_stated) clock.step = mean;
  return clock;
}

}  // namespace layercast::inline scenario
