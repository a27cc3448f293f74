#include "core/scenario/tables/lag.h"

#include <utility>

#include "core/scenario/tables/figures.h"

namespace layercast::inline scenario {
namespace {

constexpr double kMostOfARow = 0.75, kMostBlur = 2.5;
constexpr double kStretch = 128;  // Places, within which a steady sender meets its floor.
// By how much a step may be off: the interval, as two crystals differ, and one that was measured.
constexpr double kDriftOfClocks = 0.0005, kDoubtOfAStep = 0.005;

double span_of(Ticks ticks) { return ticks.back().last_place - ticks.front().place; }
double lag_of(const Tick& tick) { return tick.time - tick.place; }

// Where no place lies between two ticks. The shortest first.
std::vector<double> sorted_gaps(Ticks ticks) {
  std::vector<double> gaps;
  for (std::size_t at = 1; at < ticks.size(); ++at) {
    if (gap_before(ticks, at) > 0 && places_before(ticks, at) == 1)
      gaps.push_back(gap_before(ticks, at));
  }
  std::ranges::sort(gaps);
  return gaps;
}

// In steps that are too short by the doubt, so that a drift raises the floor and never lowers it.
class Floor {
 public:
  Floor(Ticks ticks, double step, double doubt, double pause)
      : ticks_(ticks), step_(step), doubt_(doubt), pause_(pause / step), floor_(ticks.size()) {
    double least = INFINITY;
    for (std::size_t at = ticks.size(); at-- > 0;) floor_[at] = least = std::min(least, lag(at));
  }

  double delay(std::size_t at) const { return lag(at) - floor_[at]; }
  double step() const { return step_; }

  bool is_steady(double share = 2.0 / 3) const {
    constexpr double kNear = 1.5;
    const double length = std::max(std::clamp(span_of(ticks_) / 8, 4.0, kStretch), 2 * pause_);
    std::size_t stretches = 0, met = 0;
    for (std::size_t at = 0; at < ticks_.size(); ++stretches) {
      const double end = ticks_[at].time + length * step_;
      bool meets = delay(at) < kNear;
      while (++at < ticks_.size() && ticks_[at].time < end) meets |= delay(at) < kNear;
      met += meets;
    }
    return met >= share * stretches;
  }

  // Unless the clock `may_gain` on the sender, a floor that rises slowly has lost rows too.
  MissingRows missing_rows(bool shows_each_row, bool may_gain = true) const {
    std::vector<double> delays;
    double longest_delay = 0;  // In places, until it was made up for.
    for (std::size_t at = 0, began = 0; at < ticks_.size(); ++at) {
      delays.push_back(delay(at));
      longest_delay = std::max(longest_delay, ticks_[at].last_place - ticks_[began].last_place);
      if (delays.back() < 0.5) began = at + 1;
    }
    const double beyond_delays = std::ranges::max(delays) + kMostOfARow;
    const double least = shows_each_row ? std::clamp(3 * median(delays), kMostOfARow, 1.5)
                                        : std::min(beyond_delays, kMostBlur);
    MissingRows missing{std::vector<double>(ticks_.size()), true, step_};
    double explained = floor_.front();
    for (std::size_t at = 1, end = 0; at < ticks_.size(); ++at) {
      // The file's end or an outage may cut short a delay, a tick or a burst.
      end = std::max(end, at);
      while (end + 1 < ticks_.size() && floor_[end] - floor_[end - 1] < beyond_delays + pause_)
        ++end;
      const bool is_cut = ticks_[end].last_place - ticks_[at].last_place <= 2 * longest_delay;
      const double part = at + 1 == ticks_.size() ? pause_ - 1 : 0;
      const double rise = floor_[at] - explained;
      const double drift = doubt_ * (ticks_[at].last_place - ticks_[at - 1].last_place);
      if (rise - 2 * drift >= (is_cut ? beyond_delays + part : least)) {
        missing.before[at] = std::round((rise - drift) * (1 - doubt_));
        explained += missing.before[at] / (1 - doubt_) + drift;
      } else {
        explained += may_gain ? std::clamp(rise, 0.0, 2 * drift) : drift / (1 - doubt_);
      }
    }
    return missing;
  }

 private:
  double lag(std::size_t at) const {
    return ticks_[at].time / (step_ * (1 - doubt_)) - ticks_[at].last_place;
  }

  Ticks ticks_;
  double step_, doubt_, pause_;
  std::vector<double> floor_;
};

// At the interval, or else at the faster pace that the rows have. A slower one may be the work of
// missing rows.
std::optional<Floor> steady_floor(Ticks ticks, double pause) {
  constexpr double kFastest = 0.85;
  if (Floor floor(ticks, 1, kDriftOfClocks, pause); floor.is_steady()) return floor;
  for (const double places : {span_of(ticks) / 8, kStretch}) {
    const double step = usual_step(ticks, places);
    if (!(step > kFastest && step < 1)) continue;
    if (Floor floor(ticks, step, kDoubtOfAStep, pause); floor.is_steady()) return floor;
  }
  return std::nullopt;
}

// Pauses may scatter, so an outage must stand apart from them.
MissingRows silences(Ticks ticks, double pause) {
  // Of rows that come at random, one in twenty million follows a pause of ten usual ones.
  constexpr double kNextPause = 1.5, kApart = 1.75, kLongestByChance = 10;
  // A pause may last two ticks, if the rows would be too fast for the interval without it.
  constexpr double kTwoTicks = 2.2, kMostOfTheTime = 0.97;
  double longest = pause, time = 0;
  for (const double gap : sorted_gaps(ticks)) {
    const bool is_needed = (time += gap) < kMostOfTheTime * span_of(ticks);
    if (gap < (is_needed ? kTwoTicks : kNextPause) * longest) longest = std::max(longest, gap);
  }
  MissingRows missing{std::vector<double>(ticks.size())};
  for (std::size_t at = 1; at < ticks.size(); ++at) {
    const double silence = gap_before(ticks, at) - places_before(ticks, at) + 1;
    if (silence > std::min(kApart * longest, kLongestByChance * pause))
      missing.before[at] = std::round(silence - pause);
  }
  return missing;
}

// Of a sender that is far slower for a while: tick after tick lacks as many rows.
std::optional<double> step_of_slow_spell(Ticks ticks, const std::vector<double>& missing) {
  constexpr std::size_t kManyTicks = 12;
  constexpr double kFarSlower = 1.4;
  for (std::size_t at = 1, begin = 0; at < ticks.size(); ++at) {
    const bool is_alike = std::abs(missing[at] - missing[begin]) <= (ticks[at].rows > 1);
    if (missing[at] == 0 || missing[begin] == 0 || !is_alike) begin = at;
    const Ticks run = ticks.subspan(begin, at + 1 - begin);
    if (run.size() < kManyTicks || span_of(run) < kStretch / 2) continue;
    if (const double step = usual_step(run, span_of(run)); step > kFarSlower) return step;
    begin = at;
  }
  return std::nullopt;
}

// Of one that is a little slower throughout, unseen in the clock's blur.
std::optional<double> slower_step(Ticks ticks, double pause, std::vector<double> missing) {
  constexpr double kFewRows = 3;
  std::erase(missing, 0);
  const double step = usual_step(ticks, span_of(ticks) / 8);
  if (!(step > 1 + kSameRate) || median(missing) > std::max(pause / 2, kFewRows))
    return std::nullopt;
  const Floor floor(ticks, step, (1 - 1 / step) / 20, pause);
  const std::size_t skips = ticks.size() - std::ranges::count(floor.missing_rows(false).before, 0);
  return floor.is_steady(0.99) && 4 * (skips + 1) <= missing.size() ? std::optional(step)
                                                                    : std::nullopt;
}

// A coarse tick does not say where it lacks rows. They join those that the next tick lacks, unless
// they end a longer outage.
void keep_outages_whole(Ticks ticks, double pause, std::vector<double>& missing) {
  for (std::size_t at = 1; at + 1 < ticks.size(); ++at) {
    const bool is_within_tick = missing[at] > 0 && gap_before(ticks, at) < 1.5 * pause;
    if (!is_within_tick || missing[at + 1] == 0 || pause < 2) continue;
    if (at + 2 < ticks.size() && missing[at + 1] < pause && missing[at + 2] > missing[at]) continue;
    missing[at + 1] += std::exchange(missing[at], 0);
    ++at;
  }
}

// By how much sooner a tick came than the lost packets before it allow, at the pace around them.
double time_made_up(Ticks ticks, std::size_t at, double blur) {
  constexpr std::size_t kAround = 128;
  const double places = places_before(ticks, at), gap = gap_before(ticks, at);
  if (places < 2 || places - gap <= blur) return 0;
  double pace = 1;
  for (const Ticks side : {ticks.first(at).last(std::min(at, kAround)),
                           ticks.subspan(at, std::min(ticks.size() - at, kAround))}) {
    if (side.size() > 2) pace = std::min(pace, usual_step(side, span_of(side) / 8));
  }
  return pace * places - gap > blur ? pace * places - gap : 0;
}

}  // namespace

double even_step(Ticks ticks) {
  const std::vector<double> gaps = sorted_gaps(ticks);
  if (gaps.empty() || 4 * std::ranges::count(ticks, 1, &Tick::rows) < 3 * std::ssize(ticks))
    return 0;
  // Most rows may be missing, so it is sought from the short gaps up.
  double step = gaps[gaps.size() / 10];
  auto near = gaps.begin();
  for (int round = 0; round < 4; ++round) {
    near = std::ranges::lower_bound(gaps, step / 2);
    const auto far = std::ranges::upper_bound(gaps, 1.5 * step);
    step = std::accumulate(near, far, 0.0) / static_cast<double>(far - near);
  }
  const auto whole = std::count_if(near, gaps.end(), [&](double gap) {
    return std::abs(gap / step - std::round(gap / step)) < 0.3;
  });
  return 5 * whole >= 4 * std::ssize(gaps) ? step : 0;
}

double usual_step(Ticks ticks, double places) {
  std::vector<double> steps;
  // The file may begin at any time of its first tick.
  for (std::size_t from = ticks.size() > 2, to = from + 1; to < ticks.size(); ++to) {
    const double apart = ticks[to].place - ticks[from].place;
    if (apart >= places || (steps.empty() && to + 1 == ticks.size()))
      steps.push_back((ticks[to].time - ticks[std::exchange(from, to)].time) / apart);
  }
  return median(steps);
}

double usual_pause(Ticks ticks) {
  constexpr std::size_t kFewOutages = 4;
  std::vector<double> gaps = sorted_gaps(ticks);
  if (gaps.empty()) return 0;
  gaps.resize(gaps.size() - std::min(kFewOutages, gaps.size() / 2));
  double left = sum_of(gaps) / 2;
  return *std::find_if(gaps.begin(), gaps.end() - 1,
                       [&](double gap) { return (left -= gap) <= 0; });
}

double pause_by_time(Ticks ticks) {
  std::vector sorted(ticks.begin(), ticks.end());
  std::ranges::stable_sort(sorted, {}, &Tick::time);
  if (const double pause = usual_pause(sorted); pause > 0) return pause;
  // No two neighbours are left where each tick of a coarse clock has a late packet.
  for (double place = 0; Tick & tick : sorted) tick.place = tick.last_place = place++;
  return std::min(usual_pause(sorted), usual_pause(ticks));
}

MissingRows find_missing_rows(Ticks ticks) {
  const double step = even_step(ticks);
  const bool shows_each_row = step > 1 / 1.5 && step < 1.5;
  const double pause = shows_each_row ? step : std::max(usual_pause(ticks), 1.0);
  std::optional<MissingRows> missing;
  if (const auto floor = steady_floor(ticks, pause)) {
    missing = floor->missing_rows(shows_each_row);
    // A blurred clock cannot tell its own drift from single rows that are missing now and then.
    if (!shows_each_row && floor->step() == 1) {
      MissingRows with_drift = floor->missing_rows(false, false);
      if (sum_of(with_drift.before) > sum_of(missing->before) + kMostBlur)
        missing = std::move(with_drift);
    }
  }
  if (shows_each_row) {
    // The even step is the sender's, or only the tick of its clock. The simpler story is believed.
    const Floor floor(ticks, step, kDoubtOfAStep, pause);
    MissingRows own = floor.missing_rows(true);
    const auto shared = std::ssize(ticks) - std::ranges::count(ticks, 1, &Tick::rows);
    if (floor.is_steady() && (!missing || sum_of(own.before) + shared < sum_of(missing->before)))
      missing = std::move(own);
  }
  if (!missing) return silences(ticks, pause);
  if (!shows_each_row) missing->slower_step = slower_step(ticks, pause, missing->before);
  if (!missing->slower_step) missing->slower_step = step_of_slow_spell(ticks, missing->before);
  keep_outages_whole(ticks, pause, missing->before);
  return *std::move(missing);
}

std::optional<std::size_t> find_repeated_rows(Ticks ticks) {
  constexpr std::size_t kBefore = 32, kAfter = 4;
  const double own_step = even_step(ticks);
  const bool shows_each_row = own_step > 1 / 1.5 && own_step < 1.5;
  // Rows that come a little faster than their clock ticks must share a tick now and then.
  const bool may_share = !shows_each_row || (own_step > 1 + kDriftOfClocks &&
                                             Floor(ticks, 1, kDriftOfClocks, 1).is_steady());
  const auto lag = [&](const Tick& tick) {
    return tick.time / (shows_each_row ? own_step : 1) - tick.last_place;
  };
  for (std::size_t at = 1; at < ticks.size(); ++at) {
    if (gap_before(ticks, at) > -kMostOfARow && (may_share || ticks[at].rows == 1)) continue;
    const Ticks before = ticks.first(at).last(std::min(at, kBefore));
    const Ticks after = ticks.subspan(at, std::min(ticks.size() - at, kAfter));
    if (lag(std::ranges::min(before, {}, lag)) - lag(std::ranges::max(after, {}, lag)) >=
        kMostOfARow)
      return at;
  }
  return std::nullopt;
}

Waits find_waits(Ticks ticks, double interval_ms) {
  constexpr double kJitterMs = 50;
  const double pause = std::max(usual_pause(ticks), 1.0);
  Waits waits{std::vector<double>(ticks.size()), std::max(1.5 * pause, kJitterMs / interval_ms)};
  std::vector<double>& waited = waits.of_ticks;
  const std::optional<Floor> floor = steady_floor(ticks, pause);
  // With no floor to show where a wait began, all earlier ticks move, and the outage stays whole.
  for (std::size_t at = ticks.size() - 1; !floor && at > 0; --at)
    waited[at - 1] = waited[at] + time_made_up(ticks, at, waits.blur);
  if (!floor) return waits;
  for (std::size_t at = 0; at < ticks.size(); ++at) waited[at] = floor->delay(at) * floor->step();
  double jump = 0;
  for (std::size_t at = 0, begin = 0, peak = 0; at < ticks.size(); ++at) {
    jump = std::max(jump, waited[at] - (at > begin ? waited[at - 1] : 0));
    if (waited[at] > waited[peak]) peak = at;
    if (waited[at] >= 1) continue;
    const double most = waited[peak];
    if (most > 2 * waits.blur && (2 * jump < most || ticks[at].time - ticks[peak].time > most)) {
      double made_up = 0;
      for (std::size_t one = at; one-- > begin;) {
        made_up += time_made_up(ticks, one + 1, waits.blur);
        waited[one] = std::min(waited[one], made_up);
        for (std::size_t row = 0; made_up > 0 && row < ticks[one].rows; ++row)
          waits.before_outages.push_back({ticks[one].row + row, waited[one]});
      }
      waits.has_slow_spell = true;
    }
    begin = peak = at + 1;
    jump = 0;
  }
  return waits;
}

std::vector<HeldRow> find_held_rows(Ticks ticks, double most) {
  constexpr double kSlowestBurst = 4;  // Places for each interval that it makes up for.
  std::vector<HeldRow> held;
  std::vector<std::size_t> open;
  const auto rise = [&](std::size_t from, auto to) {
    return lag_of(ticks[to]) - lag_of(ticks[from]);
  };
  for (std::size_t at = 1; at < ticks.size(); ++at) {
    for (; !open.empty() && rise(open.back(), at) < most / 2; open.pop_back()) {
      const std::size_t from = open.back();
      const bool is_slow =
          ticks[at].place - ticks[from].place > kSlowestBurst * rise(from, from + 1);
      for (std::size_t one = from; one < at && !(is_slow && gap_before(ticks, at) >= 0); ++one) {
        if (rise(from, one) > most - 1) held.push_back({ticks[one].row, rise(from, one)});
      }
    }
    if (rise(at - 1, at) > most) open.push_back(at - 1);
  }
  return held;
}

std::vector<double> passing_lags(Ticks ticks, std::size_t rows) {
  std::vector<double> lags(rows, NAN);
  double after = INFINITY, before = INFINITY;
  for (std::size_t at = ticks.size(); at-- > 0;)
    lags[ticks[at].row] = after = std::min(after, lag_of(ticks[at]));
  for (const Tick& tick : ticks) {
    before = std::min(before, lag_of(tick));
    lags[tick.row] = lag_of(tick) - std::max(before, lags[tick.row]);
  }
  return lags;
}

std::vector<RateChange> find_rate_changes(Ticks ticks, const Waits& waits) {
  constexpr int kDeepest = 32;  // Beyond it the search halves, so that it cannot take n² steps.
  // Packets that waited were sent on time.
  const auto time = [&](std::size_t at) { return ticks[at].time - waits.of_ticks[at]; };
  std::vector<RateChange> changes;
  // Ramer, Douglas and Peucker: a line is split at the point farthest from it.
  const auto follow = [&](const auto& self, std::size_t from, std::size_t to, int depth) -> void {
    const double places = ticks[to].place - ticks[from].place;
    const double step = (time(to) - time(from)) / places;
    std::pair<double, std::size_t> farthest{0, 0};
    for (std::size_t at = from + 1; at < to; ++at) {
      const double off = time(at) - time(from) - step * (ticks[at].place - ticks[from].place);
      farthest = std::max(farthest, {std::abs(off), at});
    }
    if (farthest.first > waits.blur) {
      const std::size_t middle = depth < kDeepest ? farthest.second : (from + to) / 2;
      self(self, from, middle, depth + 1);
      self(self, middle, to, depth + 1);
      return;
    }
    const bool is_as_stated = std::abs(step - 1) < std::max(kSameRate, waits.blur / places);
    const double length = is_as_stated ? 1 : std::max(step, 0.0);
    if (changes.empty() || changes.back().step != length) changes.push_back({from, length});
  };
  follow(follow, 0, ticks.size() - 1, 0);
  return changes;
}

}  // namespace layercast::inline scenario
