#include "core/scenario/tables/clock.h"

#include <array>

#include "core/scenario/tables/left_out.h"
#include "core/scenario/tables/written_times.h"

namespace layercast::inline scenario {
namespace {

using enum SkippedRows::SkipCause;

constexpr double kFarOff = 1.5;  // A step that differs from the interval by this factor is another.
constexpr double kHiccup = 8;    // Packets.
constexpr auto kTimeHeading =
    "time(?!out)|stamp|epoch|clock|utc|elapsed|^(t|ts|pts|secs?|seconds?)$";
constexpr auto kTotalHeading = "byte|octet|bits|size|total|sum|cum";
constexpr auto kShareHeading = "%|percent|progress|fraction";
constexpr std::array kPartsOfATime{R"(^(s|ss|secs?|seconds?)$)", R"(^(m|mm|mins?|minutes?)$)",
                                   R"(^(h|hh|hrs?|hours?)$)"};

// Seconds may follow a column of minutes, and one of hours.
std::size_t columns_of_time(const Table& table, std::size_t column) {
  std::size_t parts = 0;
  while (parts < kPartsOfATime.size() && parts <= column &&
         mentions(table.headings[column - parts], kPartsOfATime[parts]))
    ++parts;
  return std::max<std::size_t>(parts, 1);
}

std::string if_sound(const Table& table, std::size_t column, TraceFormat format) {
  if (format == TraceFormat::kSegments) return kIfSegments;
  return "If the rows are right as they stand, as where the clock was set, add " +
         vouching_for(table, column);
}

// Reads one column as a clock, step by step. If the rows `are_whole`, none is missing: the column
// then only says how long they last, and is never refused.
class ClockColumn {
 public:
  ClockColumn(const Table& table, std::size_t column, std::span<const PlacedRow> rows,
              const TraceOptions& options, bool are_whole = false)
      : table_(table), column_(column), rows_(rows), options_(options), are_whole_(are_whole) {
    if (options.after.clock == column && options.restarts != true)
      earlier_ = options.after.readings;
  }

  std::optional<RowClock> read(double end, double turn) {
    if (!read_values() || !put_oldest_first()) return std::nullopt;
    for (const PlacedRow& row : rows_) clock_.places.push_back(row.place < 0 ? NAN : row.place);
    clock_.places.push_back(end);
    make_ticks();
    if (ticks_.size() < (is_named_ ? 3 : 5)) return std::nullopt;
    make_room_for_rows_left_out();
    if (!find_unit()) return std::nullopt;
    gives_lengths_ = clock_.is_time && (is_time_ || !may_be_total());
    if (are_whole_ && !gives_lengths_) return std::nullopt;
    const double unit_ms = options_.interval_ms / interval_;
    clock_.stretch = {times_.values[earlier_.size()], times_.values.back(), unit_ms};
    for (double& value : times_.values) value /= interval_;
    make_ticks();
    clock_.pause = std::max(has_packets_ ? pause_by_time(ticks_) : usual_pause(ticks_), 1.0);
    if (gives_lengths_ && has_packets_) find_late_rows();
    if (ticks_.size() < 2) return std::nullopt;
    if (are_whole_ || (is_numbered() && !(clock_.counts && !clock_.is_time))) {
      settle_silences(are_whole_ && options_.sent ? 0 : turn);
    } else {
      find_skipped_rows();
    }
    return std::move(clock_);
  }

 private:
  bool is_numbered() const { return options_.format == TraceFormat::kReceivedSeq; }
  bool heading_has(const char* pattern) const { return mentions(table_.label(column_), pattern); }
  // The previous piece's readings come first.
  std::size_t row_at(std::size_t index) const { return index - std::min(index, earlier_.size()); }
  std::string_view cell(const Table::Row& row) const {
    return table_.cell(row, column_ + 1 - width_, width_);
  }

  [[noreturn]] void refuse(const std::string& cause, std::optional<std::size_t> row = {}) const {
    table_.refuse(
        fmt::format("{} {}{}", table_.describe(column_), cause,
                    options_.skips ? "" : ". " + if_sound(table_, column_, options_.format)),
        row);
  }

  bool read_values() {
    std::vector<std::string_view> cells;
    for (const Join::Reading& reading : earlier_) cells.emplace_back(reading.cell);
    const auto repeats = [&](std::size_t row) {
      return row > 0 && cell(table_.rows[row]) == cell(table_.rows[row - 1]);
    };
    std::ptrdiff_t lead = 0;
    for (std::size_t row = 0; row < rows_.size(); ++row)
      lead += rows_[row].is_lost ? 0 : repeats(row) ? -9 : 1;
    for (std::size_t row = 0; row < rows_.size(); ++row) {
      // In place of its own time, a lost packet may have a mark, or that of the last arrival.
      const std::string_view text = cell(table_.rows[row]);
      const bool has_none = rows_[row].is_lost && row > 0 &&
                            (repeats(row) ? lead > 0 || cells.back().empty() : value_of(text) <= 0);
      cells.push_back(has_none ? "" : text);
    }
    times_ = read_times(cells, heading_has(R"(\b[mun]s(ec)?s?\b|milli|micro|nano)"));
    const std::optional<std::size_t> bad = times_.unreadable ? times_.unreadable : times_.ambiguous;
    if (bad && !are_whole_ &&
        (mentions(table_.headings[column_], kTimeHeading) ||
         (options_.skips && times_.unreadable))) {
      refuse(fmt::format("has {}, which {}. Write times as seconds, or as hh:mm:ss",
                         in_quotes(cells[*bad]),
                         times_.unreadable ? "cannot be read as a time"
                                           : "may be a number, or a time without its colons"),
             row_at(*bad));
    }
    if (times_.values.empty()) return false;
    if (sum_up_gaps() || earlier_.empty()) return true;
    // A joined piece may start again, from about 0.
    const double first = times_.values[earlier_.size()], last = times_.values[earlier_.size() - 1];
    if (!(first < last && 10 * first <= last)) return true;
    earlier_ = {};
    return read_values();
  }

  // Makes a clock of the times since the row before. False for any other column.
  bool sum_up_gaps() {
    if (is_numbered() || has_segments_ || !heading_has(kGapHeading)) return false;
    std::vector<double> gaps = times_.values;
    std::erase_if(gaps, [](double gap) { return std::isnan(gap); });
    const double usual = median(gaps);
    const auto are_intervals = [&](double unit_ms) {
      return std::abs(std::log(usual * unit_ms / options_.interval_ms)) < std::log(kFarOff);
    };
    if (table_.rises(column_) ||
        std::ranges::none_of(std::array{1e3, 1.0, 1e-3, 1e-6}, are_intervals))
      return false;
    // A gap may or may not span the lost rows before it, but each of those lasts a usual one.
    double sum = 0, owed = 0;
    for (std::size_t at = 0; at < times_.values.size(); ++at) {
      double& value = times_.values[at];
      if (std::isnan(value) || (at >= earlier_.size() && rows_[row_at(at)].is_lost)) {
        owed = std::fmax(owed + usual, std::exchange(value, NAN));
      } else {
        value = sum += owed > 0 ? std::max(value, std::exchange(owed, 0) + usual) : value;
      }
    }
    return true;
  }

  // False for a column that neither rises nor falls, such as a round trip's time.
  bool put_oldest_first() {
    std::vector<double>& values = times_.values;
    const std::size_t apart = std::clamp<std::size_t>(values.size() / 8, 1, 16);
    const auto [rises, falls] = rises_and_falls(values, apart);
    // Late packets make a coarse clock fall nearly as often as it rises, but only from near rows.
    const auto [far_up, far_down] = rises_and_falls(values, values.size() / 8);
    if (rises > 3 * falls || (is_time_ && has_packets_ && far_up > 9 * far_down + 8)) return true;
    if (is_numbered() || !is_named_) return false;
    if (falls > 3 * rises) {
      for (double& value : values) value = -value;
      return true;
    }
    if (are_whole_) return false;
    // Sorted, a clock has a step of its own for each row.
    std::erase_if(values, [](double value) { return std::isnan(value); });
    std::ranges::sort(values);
    std::vector<Tick> sorted;
    for (std::size_t at = 0; at < values.size(); ++at) {
      if (at == 0 || values[at] > values[at - 1])
        sorted.push_back({values[at], 1.0 * at, 1.0 * at});
    }
    if (sorted.size() > 2 * kHiccup && 10 * sorted.size() > 9 * values.size() &&
        even_step(sorted) > 0)
      refuse("is out of order, which breaks outages up. Sort the rows by it");
    return false;
  }

  // A packet that comes late or twice says nothing of when it was sent.
  void make_ticks() {
    ticks_.clear();
    double origin = NAN;
    for (std::size_t at = 0; at < times_.values.size(); ++at) {
      const double place = at < earlier_.size() ? earlier_[at].place : clock_.places[row_at(at)];
      if (std::isnan(place + times_.values[at])) continue;
      if (ticks_.empty()) origin = times_.values[at];
      const double time = times_.values[at] - origin;
      if (!ticks_.empty() && place <= ticks_.back().last_place) continue;
      if (ticks_.empty() || time != ticks_.back().time) {
        ticks_.push_back({time, place, place, at});
      } else {
        ticks_.back().last_place = place;
        ++ticks_.back().rows;
      }
    }
  }

  // So many more before each row, and before the end.
  void add_places(const std::vector<double>& added) {
    double sum = 0;
    for (std::size_t row = 0; row < added.size(); ++row) clock_.places[row] += sum += added[row];
    make_ticks();
  }

  double rows_a_tick() const { return median(each_of(ticks_, &Tick::rows)); }

  // A stretch that `where` leaves out explains a leap, unless it is an outage. The rows of another
  // receiver do not. They show by lying also where the clock has no room for them.
  void make_room_for_rows_left_out() {
    if (table_.left_out.empty() || is_numbered()) return;
    left_out_ = left_out_between(table_);
    const double even = even_step(ticks_), usual = usual_step(ticks_, 16);
    const double step = even > usual / 8 ? even : usual, shared = rows_a_tick() - 1;
    std::vector<double> added(left_out_.size());
    std::size_t crowded = 0, roomy = 0;
    for (std::size_t at = 1; at < ticks_.size(); ++at) {
      const Tick &before = ticks_[at - 1], &tick = ticks_[at];
      const double leap = (tick.time - before.time) / step - (tick.place - before.place);
      double rows = 0;
      for (std::size_t row = row_at(before.row + 1); row < row_at(tick.row + 1); ++row) {
        rows += left_out_[row].rows;
        if (2 * (leap + shared) >= left_out_[row].rows)
          added[row] = left_out_[row].rows - left_out_[row].of_outages;
      }
      if (rows > 0) ++(2 * leap < rows ? crowded : roomy);
    }
    has_other_receivers_ = crowded > 2 && 10 * crowded > roomy;
    added.back() = left_out_.back().rows - left_out_.back().of_outages;
    if (!has_other_receivers_) add_places(added);
  }

  // That settles no unit: a clock that counts from a boot has any size.
  bool may_count_from_1970(double unit_ms) const {
    constexpr double kYear2001Ms = 1e12, kYear2096Ms = 4e12;
    const double since_ms = times_.values[ticks_.front().row] * unit_ms;
    return since_ms > kYear2001Ms && since_ms < kYear2096Ms;
  }

  // Of an even column with no time's name. Beside sizes, a time may also step by a fraction, or
  // bound the rows.
  bool looks_like_a_time(double step) const {
    if (clock_.counts || heading_has(kTotalHeading) || heading_has(kShareHeading)) return false;
    return may_count_from_1970(1) || may_count_from_1970(1e-3) || may_count_from_1970(1e-6) ||
           (has_segments_ && (std::abs(step - std::round(step)) > step / 100 ||
                              heading_has(R"(^(start|begin|end)\W*$)")));
  }

  // A count since 1970 fits an interval that is a thousand times too short, as a count of the next
  // smaller unit since a boot.
  void refuse_doubtful_unit(double unit_ms) const {
    if (are_whole_ || !is_time_ || !may_count_from_1970(1000 * unit_ms)) return;
    refuse(fmt::format(
        "steps by about {} ms if it counts from 1970, but `{}` is {}. Correct that, or put the "
        "column's unit in its heading, as in `time_us`",
        to_text(1000 * options_.interval_ms), interval_key_, to_text(options_.interval_ms)));
  }

  // Sets `interval_`. False if the column is no clock.
  bool find_unit() {
    const double span = ticks_.back().place - ticks_.front().place;
    const double even = even_step(ticks_), usual = usual_step(ticks_, span / 8);
    const std::array steps{even, usual, usual_step(ticks_, 128), usual_step(ticks_, span)};
    std::size_t ones = 0;
    for (std::size_t at = 1; at < ticks_.size(); ++at) ones += gap_before(ticks_, at) == 1;
    clock_.counts = 4 * ones >= 3 * (ticks_.size() - 1) || (is_named_ && even == 1);
    if (!(usual > 0)) return false;

    std::vector<double> units = times_.units_ms;
    if (const auto stated = stated_unit_ms(table_, column_); stated && units.empty())
      units = {*stated};
    const bool has_unit = !units.empty();
    if (even > 0 && (has_unit || looks_like_a_time(even))) is_time_ = is_named_ = true;
    if (!has_unit) units = {1000, 1, 1e-3, 1e-6, 86'400'000};
    if (heading_has(R"(\bmin(ute)?s?\b)")) units.push_back(60'000);
    const bool is_counter = !is_time_ && (heading_has("seq") || (clock_.counts && even > 0));
    const double slack = is_time_ || options_.skips ? kFarOff : 1.05;
    for (const double unit_ms : is_counter ? std::vector<double>() : units) {
      interval_ = options_.interval_ms / unit_ms;
      clock_.is_time = std::ranges::any_of(
          steps, [&](double step) { return step < slack * interval_ && interval_ < slack * step; });
      if (clock_.is_time && !has_unit && unit_ms <= 1) refuse_doubtful_unit(unit_ms);
      if (clock_.is_time) return true;
    }
    const bool has_sets = !are_whole_ && settle_sets();
    if (is_time_ && options_.interval_ms > 0) {
      // Far from both seconds and ms, a bare number has a unit of its own, such as RTP's.
      const double own = even > usual / 8 ? even : usual, in_ms = own / options_.interval_ms;
      const double unit_ms = has_unit                             ? units.front()
                             : in_ms > 1e-3 / 130 && in_ms < 0.03 ? 1000
                             : in_ms > 0.2 && in_ms < 5.5         ? 1
                                                                  : 0;
      interval_ = options_.interval_ms / unit_ms;
      // A time that does not show single rows is as slow where most of them are missing.
      clock_.is_time =
          unit_ms > 0 && (are_whole_ || (even == 0 && own > interval_ && !is_numbered()));
      interval_ = std::min(interval_, own);  // Of the clock and the interval, the slower holds.
      if (clock_.is_time) return true;
      const bool numbers_rows = clock_.counts && !may_count_from_1970(1000);
      if (unit_ms == 0 && !are_whole_ && !numbers_rows && !has_own_unit(table_, column_)) {
        refuse(fmt::format(
            "steps by {:.4g}, which is not the {} ms of `{}` in s, ms, µs or ns. Correct that, or "
            "if it has a unit of its own, put `ticks` in its heading",
            own, to_text(options_.interval_ms), interval_key_));
      }
      if (unit_ms > 0 && !is_vouched_for(table_, column_, options_)) {
        refuse(fmt::format("steps by {:.4g} ms, but `{}` is {}. Correct that{}", own * unit_ms,
                           interval_key_, to_text(options_.interval_ms),
                           has_segments_ ? ", or give one row a segment" : ""));
      }
    }
    interval_ = even > usual / 8 ? even : usual;
    if (is_numbered()) return options_.skips || (is_named_ && interval_ == even);
    return is_named_ || (clock_.counts && (even > 0 || has_sets)) || keeps_step(even);
  }

  // As a clock in any unit does. A running total falls short where packets are lost.
  bool keeps_step(double step) const {
    std::size_t exact = 0;
    for (std::size_t at = 1; at < ticks_.size(); ++at) {
      const double gap = gap_before(ticks_, at);
      if (ticks_[at].rows > 1 || (gap > 0 && gap < step / kFarOff)) return false;
      exact += std::abs(gap - step) < step / 20;
    }
    return 4 * exact >= 3 * (ticks_.size() - 1) && !heading_has(kTotalHeading) &&
           !adds_up_a_column();
  }

  bool adds_up_a_column() const {
    for (std::size_t other = 0; other < table_.headings.size(); ++other) {
      const auto differs = [&](const Tick& before, const Tick& tick) {
        return tick.time - before.time != value_of(table_.cell(row_at(tick.row), other));
      };
      if (std::ranges::adjacent_find(ticks_, differs) == ticks_.end()) return true;
    }
    return false;
  }

  // A total of bytes may step as a time would. But it is whole, and missing packets add nothing.
  bool may_be_total() const {
    if (heading_has(kTotalHeading)) return true;
    std::ptrdiff_t runs_on = 0;
    for (std::size_t at = 1; at < ticks_.size(); ++at) {
      const double gap = gap_before(ticks_, at);
      if (gap != std::floor(gap)) return false;
      if (ticks_[at].place > ticks_[at - 1].last_place + 1)
        runs_on += gap > kFarOff * interval_ ? 1 : -1;
    }
    return is_numbered() ? runs_on <= 0 : options_.totals == true || adds_up_a_column();
  }

  // Whether each value has as many rows, which are not its time. They may be a frame's packets.
  bool settle_sets() const {
    constexpr std::size_t kMostReceivers = 64;
    const auto size = static_cast<std::size_t>(rows_a_tick());
    if (size == 1 || is_numbered() ||
        2 * std::ranges::count(ticks_, size, &Tick::rows) <= std::ssize(ticks_))
      return false;
    const auto takes_turns = [&](std::size_t other) {
      return table_.turns(other, size) > 0.5 &&
             !mentions(table_.headings[other],
                       "frame|^sf$|slot|symbol|packet|pkt|index|idx|part|mark|size|len|sec");
    };
    if (size <= kMostReceivers && (is_named_ || std::ranges::any_of(table_.unread, takes_turns))) {
      refuse(has_segments_
                 ? "has several rows for each value. Give one row a segment, and a column to each "
                   "layer"
                 : "stands still. If several receivers take turns, pick one with `where`. If rows "
                   "come faster, lower `interval_ms`",
             row_at(std::ranges::find(ticks_, size, &Tick::rows)->row + 1));
    }
    return true;
  }

  // A packet was sent before those with higher numbers arrived, and when those before it were due.
  void find_late_rows() {
    const double most = kLongestDelayMs / options_.interval_ms + clock_.pause;
    const std::span times = std::span(times_.values).subspan(earlier_.size());
    std::vector<Tick> arrivals;
    for (std::size_t row = 0; row < rows_.size(); ++row) {
      if (!rows_[row].is_lost && !std::isnan(times[row] + clock_.places[row]))
        arrivals.push_back({times[row], clock_.places[row], clock_.places[row], row});
    }
    std::ranges::stable_sort(arrivals, {}, &Tick::place);
    const auto is_copy = [&](const Tick& one, const Tick& next) {
      return options_.replies != true && one.place == next.place;
    };
    arrivals.erase(std::unique(arrivals.begin(), arrivals.end(), is_copy), arrivals.end());
    clock_.late = each_of<std::size_t>(find_held_rows(arrivals, most), std::mem_fn(&HeldRow::row));
    clock_.held = find_held_rows(arrivals, kDelayStepMs / options_.interval_ms + clock_.pause);
    clock_.delays = passing_lags(arrivals, rows_.size());
    for (const Tick& own : arrivals) {
      // It takes two that are listed before it, since one may be a stray.
      const auto one = std::ranges::upper_bound(ticks_, own.place, {}, &Tick::last_place);
      if (ticks_.end() - one > 1 && row_at(one[1].row) < own.row && !are_whole_ &&
          own.time > times_.values[one[1].row] + most)
        clock_.late.push_back(own.row);
    }
    for (const std::size_t row : clock_.late) times[row] = NAN;
    make_ticks();
  }

  // A sender's burst samples the channel once. A short fade that meets it takes its packets, which
  // the replay would spread over the pause.
  void refuse_bursts() const {
    constexpr double kShortestMs = 50;
    const double pause = clock_.pause, pause_ms = pause * options_.interval_ms;
    double lost = 0, in_bursts = 0, finest = pause;
    for (std::size_t at = 1; at < ticks_.size(); ++at) {
      const double shown = places_before(ticks_, at) - 1, gap = gap_before(ticks_, at);
      lost += shown;
      if (shown > std::max(pause / 3, 2.0) && gap < 3.5 * pause) in_bursts += shown;
      finest = std::min(finest, std::abs(gap));
    }
    const bool is_coarse = 4 * finest > pause && std::fmod(pause_ms + 1, kShortestMs) < 2;
    if (pause < 3 || pause_ms < kShortestMs || is_coarse || 4 * in_bursts < lost + 16 * pause)
      return;
    refuse(
        fmt::format("shows bursts that are {:.0f} ms apart, so that shorter fades would be "
                    "replayed as that long. Record a stream that is sent evenly",
                    pause_ms));
  }

  void skip(std::size_t row, double count, SkippedRows::SkipCause cause = kUnknown) {
    if (count < 1) return;
    table_.check_limit(options_.skips ? std::min(count, 0x1p53) : 0, kMaxTracePackets, "packet");
    clock_.skipped.push_back({row, static_cast<std::uint64_t>(std::min(count, 0x1p53)), cause});
  }

  // With the skipped rows in their places, the clock gives each place its time.
  void finish(std::optional<double> steady_step) {
    add_places(clock_.skipped_before());
    if (!gives_lengths_ || ticks_.size() < 2) return;
    const Waits waits = find_waits(ticks_, options_.interval_ms);
    for (const auto& [index, wait] : waits.before_outages) {
      const std::size_t row = row_at(index);
      if (!has_packets_ || index < earlier_.size() || rows_[row].is_lost) continue;
      clock_.held.push_back({row, wait});
      if (wait * options_.interval_ms > kLongestDelayMs) clock_.late.push_back(row);
    }
    if (steady_step && !waits.has_slow_spell) {
      if (std::abs(*steady_step - 1) > kSameRate) clock_.steps = {{0, *steady_step}};
      return;
    }
    const std::vector<RateChange> changes = find_rate_changes(ticks_, waits);
    for (const auto& [tick, step] : changes)
      clock_.steps.emplace_back(row_at(ticks_[tick].row), step);
    // Packets that were lost after the last row keep the last pace, if that was slow.
    constexpr std::size_t kLasting = 128;
    const bool has_tail = is_numbered() && clock_.places.back() > ticks_.back().last_place + 1;
    const double pace = usual_step(Ticks(ticks_).last(std::min(ticks_.size(), kLasting)), kLasting);
    if (changes.size() > 1)
      clock_.steps.emplace_back(row_at(ticks_.back().row),
                                has_tail && pace > 1 + kSameRate ? pace : 1);
  }

  // Sequence numbers say what was lost, however unevenly it was sent. But they hide whole turns,
  // and a sender may have stopped while its own link was down. A silence that follows a loss is
  // part of that outage. Among whole rows any other is cut out, lest it thin out the losses.
  void settle_silences(double turn) {
    constexpr double kSlowest = 4, kLongestSlowOutageMs = 30'000;
    const double blur = std::max(clock_.pause, kHiccup);
    const bool may_pause = clock_.is_time && !(options_.skips && clock_.pause < kFarOff);
    const double longest = std::max(
        {kHiccup + 1, 3.5 * clock_.pause, may_pause ? kLongestDelayMs / options_.interval_ms : 0});
    if (gives_lengths_ && !are_whole_) refuse_bursts();
    // A loss explains a silence only if few others are as long. Otherwise it is there by chance.
    std::vector<double> gaps(kHiccup);
    for (std::size_t at = 1; at < ticks_.size(); ++at)
      gaps.push_back(places_before(ticks_, at) - 1);
    std::ranges::sort(gaps, std::greater());
    const double common = is_numbered() ? std::min(gaps[kHiccup], longest) : 0;
    std::vector<double> cut(times_.values.size());
    for (std::size_t at = 1; at < ticks_.size(); ++at) {
      const std::size_t row = row_at(ticks_[at].row);
      const double shown = places_before(ticks_, at) - 1;
      const double gap = gap_before(ticks_, at), hidden = gap - shown - 1;
      const double turns = 2 * blur <= turn ? std::round(hidden / turn) * turn : 0;
      // A clock that froze leaps by the packets that came meanwhile.
      const double frozen =
          std::max(ticks_[at - 1].last_place - ticks_[at - 1].place - clock_.pause, 0.0);
      if (gap < -kHiccup * clock_.pause) {
        cut[ticks_[at].row] = hidden;  // A clock that was set back lost no time.
      } else if (ticks_[at].row < earlier_.size()) {
        continue;
      } else if (turns > 0 && std::abs(hidden - turns) <= std::min(2 * blur + gap / 50, turn / 3)) {
        skip(row, turns, kTurns);
      } else if (gap - frozen - kSlowest * shown > longest) {
        const double rest = std::round(gap - shown - clock_.pause);
        if (is_numbered()
                ? shown > common && rest * options_.interval_ms < kLongestSlowOutageMs
                : (shown > 0 || (row > 0 && rows_[row - 1].is_lost)) && rest < kMaxTracePackets) {
          // A row of counts takes any length by itself.
          if (options_.format != TraceFormat::kCounts) skip(row, rest, kSlowOutage);
        } else if (are_whole_) {
          cut[ticks_[at].row] = rest - frozen;
        } else {
          skip(row, rest);
        }
      }
    }
    double sum = 0;
    for (std::size_t at = 0; at < cut.size(); ++at) times_.values[at] -= sum += cut[at];
    finish(std::nullopt);
  }

  void find_skipped_rows() {
    constexpr double kLongOutageMs = 60'000;
    const double turn = times_.turn / interval_;
    if (options_.skips && turn > 0 && turn * options_.interval_ms < kLongOutageMs)
      refuse(fmt::format("comes round every {:.0f} rows, so it hides longer `skips`", turn));
    if (const auto at = is_numbered() ? std::nullopt : find_repeated_rows(ticks_)) {
      const bool goes_back = ticks_[*at].time < ticks_[*at - 1].time;
      const std::size_t row = row_at(ticks_[*at].row + !goes_back);
      refuse(fmt::format("{} {}. {}", goes_back ? "goes back to" : "stands still at",
                         in_quotes(cell(table_.rows[row])),
                         row > 0 ? "Remove the rows that come twice"
                                 : "Give the files in order and without overlap, or if the "
                                   "recording started again, restarts = true (--restarts)"),
             row);
    }
    const MissingRows missing = find_missing_rows(ticks_);
    if (options_.skips && missing.slower_step && clock_.is_time) {
      refuse(fmt::format(
          "falls behind as evenly as that of a slower sender, so it shows no `skips`. "
          "If all rows were sent that slowly, give interval_ms = {:.5g}. Otherwise record sequence "
          "numbers, or a file for each rate. {} in place of `skips`",
          *missing.slower_step * options_.interval_ms, if_sound(table_, column_, options_.format)));
    }
    if (earlier_.empty()) skip(0, rows_beyond(false));
    for (std::size_t at = 0; at < ticks_.size(); ++at) {
      // What the previous piece's last tick lacks shows only now.
      if (at + 1 == ticks_.size() || ticks_[at + 1].row >= earlier_.size())
        skip(row_at(ticks_[at].row), missing.before[at]);
    }
    skip(rows_.size(), rows_beyond(true));
    finish(missing.is_steady ? std::optional(missing.step) : std::nullopt);
  }

  // For how many rows an outage, or the other receivers, go on before the first row or after the
  // last. Receivers never start and stop quite together, so a moment of theirs counts as nothing.
  double rows_beyond(bool is_end) const {
    constexpr double kMomentMs = 1000;
    const LeftOut beyond = left_out_.empty() ? LeftOut() : left_out_[is_end ? rows_.size() : 0];
    if (beyond.rows == 0) return 0;
    const auto [first, last] = std::ranges::minmax(table_.left_out, {}, &Table::Row::number);
    const std::array cells{cell(is_end ? table_.rows.back() : first),
                           cell(is_end ? last : table_.rows.front())};
    const std::vector<double> ends = read_times(cells, false).values;
    const double rows = ends.empty() ? NAN : std::round((ends[1] - ends[0]) / interval_);
    // A receiver that is listed after this one has the same times again.
    if (!has_other_receivers_)
      return 2 * (rows + clock_.pause - 1) < beyond.of_outages ? 0 : beyond.of_outages;
    return rows > std::max(2.0, clock_.pause) && rows * options_.interval_ms > kMomentMs ? rows : 0;
  }

  const Table& table_;
  const std::size_t column_;
  const std::span<const PlacedRow> rows_;
  const TraceOptions& options_;
  const bool are_whole_;
  const bool has_packets_ = options_.format < TraceFormat::kCounts;  // One in each row.
  const bool has_segments_ = options_.format == TraceFormat::kSegments;
  const char* interval_key_ = has_segments_ ? "segment_ms" : "interval_ms";
  const std::size_t width_ = columns_of_time(table_, column_);
  bool is_time_ = is_named_as_time(table_, column_);
  bool is_named_ = is_time_ || options_.skips || heading_has("seq");
  std::span<const Join::Reading> earlier_;
  std::vector<LeftOut> left_out_;
  bool has_other_receivers_ = false, gives_lengths_ = false;
  WrittenTimes times_;
  double interval_ = 1;  // In the column's unit.
  std::vector<Tick> ticks_;
  RowClock clock_{column_};
};

std::optional<RowClock> best_clock(const Table& table, std::span<const PlacedRow> rows, double end,
                                   const TraceOptions& options, double turn, bool are_whole) {
  const auto weight = [](const RowClock& clock) {
    const bool lacks_rows = std::ranges::count(clock.skipped, kSlowOutage, &SkippedRows::cause) <
                            std::ssize(clock.skipped);
    return std::tuple(lacks_rows, clock.late.size(), clock.is_time, -clock.pause);
  };
  std::optional<RowClock> best;
  std::vector<std::size_t> queued;  // A sender's own pace would show in both of two times.
  std::vector<HeldRow> held;
  std::vector<std::size_t> columns = table.unread;
  for (const auto& [name, value] : options.where) {
    const std::optional<std::size_t> column = table.find(name);
    if (column && is_vouched_for(table, *column, options)) columns.push_back(*column);
  }
  for (const std::size_t column : columns) {
    // A steady walk steps as evenly as a clock, but a walker may slow down or stop.
    const std::string& heading = table.headings[column];
    if (mentions(heading, "dist|odom|itude|(^|[^a-z])(lat|lon|lng|alt|met(re|er)s)([^a-z]|$)"))
      continue;
    const auto is_part_of = [&](std::size_t next) {
      return next < table.headings.size() && columns_of_time(table, next) > next - column;
    };
    if (is_part_of(column + 1) || is_part_of(column + 2)) continue;
    std::optional<RowClock> clock = ClockColumn(table, column, rows, options,
                                                are_whole || is_vouched_for(table, column, options))
                                        .read(end, turn);
    // Numbers that have gaps of their own need no second count.
    const bool is_second_count = options.format == TraceFormat::kReceivedSeq && clock &&
                                 clock->counts && !clock->is_time && end > rows.size();
    if (!clock || is_second_count) continue;
    for (std::size_t row = 0; best && row < std::min(best->delays.size(), clock->delays.size());
         ++row) {
      const double wait = std::abs(best->delays[row] - clock->delays[row]) + 1;
      if (wait > kLongestDelayMs / options.interval_ms + std::max(best->pause, clock->pause))
        queued.push_back(row);
      if (wait > std::max(best->pause, clock->pause) + 1) held.push_back({row, wait - 1});
    }
    if (!best || weight(*clock) > weight(*best)) best = std::move(clock);
  }
  if (best) best->late.insert(best->late.end(), queued.begin(), queued.end());
  if (best) best->held.insert(best->held.end(), held.begin(), held.end());
  return best;
}

// Numbers show which rows are missing, but not how long any row lasted.
void take_lengths_from_a_time(const Table& table, std::span<const PlacedRow> rows, double end,
                              TraceOptions options, RowClock& numbers) {
  const std::vector<double> before = numbers.skipped_before();
  std::vector whole(rows.begin(), rows.end());
  double added = 0;
  for (std::size_t row = 0; row < whole.size(); ++row) {
    added += before[row];
    if (whole[row].place >= 0) whole[row].place += added;
  }
  options.skips.reset();
  if (auto time = best_clock(table, whole, end + added + before.back(), options, 0, true)) {
    numbers.steps = std::move(time->steps);
    numbers.late = std::move(time->late);
    numbers.held = std::move(time->held);
    numbers.skipped.insert(numbers.skipped.end(), time->skipped.begin(), time->skipped.end());
  }
}

}  // namespace

bool is_named_as_time(const Table& table, std::size_t column) {
  const std::string_view cell = table.cell(table.rows.size() / 2, column);
  return mentions(cell, R"((^|[ t\[])\d\d?:\d\d|^[12]\d{9}[.,]\d+$)") ||
         mentions(table.headings[column], kTimeHeading);
}

bool has_own_unit(const Table& table, std::size_t column) {
  return mentions(table.label(column), R"(rtp|tick|\b(frames|samples)\b)");
}

std::optional<double> stated_unit_ms(const Table& table, std::size_t column) {
  // The shortest symbols are also parts of names, so they count only where a unit stands.
  constexpr std::array<std::pair<const char*, double>, 4> kUnits{
      {{R"(\b(ms|msecs?|millis\w*)\b)", 1},
       {R"((^|[ (\[/])us( since|[)\]]| *$)|(µ|μ)s\b|(\bu|µ|μ)secs?\b|\bmicros|\bmactime\b)", 1e-3},
       {R"((^|[ (\[/])ns( since|[)\]]| *$)|\b(nsecs?|nanos\w*)\b)", 1e-6},
       {R"((^|[ (\[/])s( since|[)\]]| *$)|\b(secs?|seconds?)\b)", 1000}}};
  const std::string label = table.label(column);
  // After a bar, a unit belongs to a time as in t/ms, or to a rate.
  if (mentions(label, R"(/|\bper\b)") && !mentions(label, R"(^t\b|time)")) return std::nullopt;
  for (const auto& [pattern, unit_ms] : kUnits) {
    if (mentions(label, pattern)) return unit_ms;
  }
  return std::nullopt;
}

std::optional<RowClock> read_clock(const Table& table, std::span<const PlacedRow> rows, double end,
                                   const TraceOptions& options, double turn) {
  if (!options.skips) return best_clock(table, rows, end, options, turn, false);
  const std::size_t column = *table.find(*options.skips);
  std::optional<RowClock> clock = ClockColumn(table, column, rows, options).read(end, turn);
  if (!clock)
    table.refuse(table.describe(column) + " does not step evenly, so it shows no `skips`");
  if (!clock->is_time) take_lengths_from_a_time(table, rows, end, options, *clock);
  return clock;
}

void hand_on(const Table& table, const RowClock& clock, TraceFile& trace) {
  constexpr double kEnough = 1024;
  const std::size_t width = columns_of_time(table, clock.column), rows = table.rows.size();
  trace.join.clock = clock.column;
  trace.times = clock.stretch;
  for (std::size_t row = rows - std::min<double>(rows, kEnough + kHiccup * clock.pause); row < rows;
       ++row) {
    const std::string_view cell = table.cell(row, clock.column + 1 - width, width);
    if (time_in(cell) > 0)
      trace.join.readings.push_back({std::string(cell), clock.places[row] - clock.places.back()});
  }
}

std::string describe_skip(const Table& table, const RowClock& clock, const SkippedRows& skip) {
  const auto cell = [&](std::size_t row) { return in_quotes(table.cell(row, clock.column)); };
  const std::string where = skip.row == 0 ? "before " + cell(0)
                            : skip.row == table.rows.size()
                                ? "after " + cell(skip.row - 1) + ", which `where` leaves out"
                                : "from " + cell(skip.row - 1) + " to " + cell(skip.row);
  return fmt::format("{} skips {}, {}", table.describe(clock.column), counted(skip.count, "row"),
                     where);
}

void refuse_skip(const Table& table, const RowClock& clock, const SkippedRows& skip,
                 double interval_ms) {
  const double missing = sum_of(clock.skipped_before());
  const double slower_ms = interval_ms * clock.places.back() / (clock.places.back() - missing);
  const std::string if_slow =
      clock.is_time && (clock.skipped.size() > 2 || skip.count == 1)
          ? fmt::format(". If rows were sent more slowly, give interval_ms = {:.5g}", slower_ms)
          : "";
  table.refuse(fmt::format("{0}. If those were lost, add skips = {1} (--skips {1}){2}. {3}",
                           describe_skip(table, clock, skip), table.key_of(clock.column), if_slow,
                           if_sound(table, clock.column, TraceFormat::kCounts)),
               std::min(skip.row, table.rows.size() - 1));
}

}  // namespace layercast::inline scenario
