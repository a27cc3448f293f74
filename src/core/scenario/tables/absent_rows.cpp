#include "core/scenario/tables/absent_rows.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "core/scenario/tables/clocks.h"
#include "core/scenario/tables/median.h"
#include "core/scenario/tables/readings.h"
#include "core/scenario/tables/walk_ends.h"

namespace layercast::inline scenario {
namespace {

constexpr std::uint64_t kLongestHiccup = 8;

// The quartiles of the sizes of the rows around one.
struct Neighbours {
  double quiet, usual, busy;
};

// A rate may vary, so a row took longer only if it stands out from its neighbours.
double surely_lasts(double size, const Neighbours& around) {
  constexpr double kStandsOut = 1.4;
  if (size <= 1) return size;
  return size > kStandsOut * around.busy ? size / around.usual : 1;
}

// Such a row may have had the rate of its quiet neighbours, but not of those cut short by an
// outage.
double may_last(double size, const Neighbours& around) {
  return surely_lasts(size, around) > 1 ? size / std::max(around.quiet, around.usual / 2) : 1;
}

// Each row's size becomes the time that it `lasts`, in rows.
std::vector<RowSpan> sized_by_time(std::span<const RowSpan> rows,
                                   double (*lasts)(double, const Neighbours&)) {
  constexpr std::size_t kAround = 8;
  std::vector timed(rows.begin(), rows.end());
  std::vector<double> sizes;
  for (std::size_t row = 0; row < rows.size(); ++row) {
    sizes.clear();
    for (std::size_t at = row - std::min(row, kAround);
         at < std::min(row + kAround + 1, rows.size()); ++at) {
      if (at != row && rows[at].size > 0) sizes.push_back(rows[at].size);
    }
    if (sizes.empty()) continue;
    std::ranges::sort(sizes);
    const auto quartile = [&](std::size_t which) { return sizes[which * (sizes.size() - 1) / 4]; };
    timed[row].size = lasts(rows[row].size, {quartile(1), quartile(2), quartile(3)});
  }
  return timed;
}

double rows_skipped(const Clock& clock) {
  double rows = 0;
  for (const Misstep& misstep : clock.missteps) rows += static_cast<double>(misstep.missing);
  return rows;
}

class AbsentRows {
 public:
  AbsentRows(const Table& table, const TraceOptions& options, TraceFile& trace)
      : table_(table), options_(options), trace_(trace) {
    std::vector<double> sizes;
    for (const Range packets : trace.packets) {
      if (!packets.empty()) sizes.push_back(packets.size());
    }
    packets_a_row_ = std::max(median(sizes), 1.0);
    // Empty rows that stand for packets take their time.
    const bool take_time = !is_numbered() && options.empty && options.empty != EmptyRow::kNothing;
    const std::vector<std::uint32_t> empty =
        take_time ? empty_rows() : std::vector<std::uint32_t>(trace.packets.size() + 1);
    std::uint64_t rows = 0;
    for (const Range packets : trace.packets) {
      rows += empty[spans_.size()] + 1;
      const auto place = is_numbered() ? packets.begin : rows - 1;
      spans_.push_back({.place = is_numbered() && packets.empty() ? -1.0 : place,
                        .size = packets.size() / packets_a_row_,
                        .has_loss = packets.empty() || losses_in(packets) > 0});
    }
    end_ = static_cast<double>(is_numbered() ? trace.lost.size() : rows + empty.back());
  }

  void take_skips(std::size_t column) {
    constexpr double kSlowestExplained = 1.02;
    const std::optional<Clock> clock = clock_of(column);
    if (!clock)
      table_.refuse(table_.describe(column) + " does not step evenly, so it shows no `skips`");
    if (hides_outages(*clock)) {
      table_.refuse(fmt::format("{} comes round every {:.0f} rows, so it hides longer `skips`",
                                table_.describe(column), clock->notation.turn / clock->step));
    }
    const auto vouches = [&](const auto& filter) { return table_.find(filter.first) == column; };
    if (std::ranges::none_of(options_.where, vouches)) refuse_slower_rows(column, *clock);
    const double rows = end_ + rows_skipped(*clock);
    if (const double slowness = clock->slowness * end_ / rows; slowness > kSlowestExplained) {
      table_.refuse(fmt::format(
          "{0} has a row every {1:.4g} ms, and jitters too much to show which `skips` make it so "
          "slow. If rows were sent that slowly, give interval_ms = {1:.4g}. Otherwise number the "
          "packets, or write a row for each",
          table_.describe(column), slowness * options_.interval_ms));
    }
    if (clock->is_stated) {
      table_.note(
          fmt::format("{} does not show single rows, so all that it lacks of `interval_ms` is "
                      "taken to be lost. If rows were sent more slowly, raise that",
                      table_.describe(column)));
    }
    for (const Misstep& misstep : clock->missteps) {
      if (misstep.missing == 0) refuse_misstep(table_, column, misstep, remedy_of_repeat(misstep));
      if (is_telling(*clock, misstep)) add(misstep.row, skipped_by(*clock, misstep), true);
    }
  }

  void refuse_missteps(std::span<const std::size_t> columns) {
    std::map<std::size_t, Clock> clocks;
    bool has_every_row = false;
    for (const std::size_t column : columns) {
      // A steady walk steps as evenly as a clock, but a walker may slow down or stop.
      if (mentions(table_.headings[column],
                   "dist|odom|itude|(^|[^a-z])(lat|lon|lng|alt|met(re|er)s)([^a-z]|$)")) {
        continue;
      }
      if (leads_a_time(table_, column)) continue;
      const std::optional<Clock> clock = clock_of(column);
      if (!clock) refuse_shuffled_rows(column);
      if (!clock || is_total_of_losses(column)) continue;
      has_every_row |= is_named_as_time(table_, column) && shows_every_row(*clock);
      clocks[column] = *clock;
    }
    for (const auto& [column, clock] : clocks) {
      // A time may have been made from the rows' places, so it overrules no other clock.
      if (!has_every_row || is_named_as_time(table_, column) || steps_exactly(column, clock))
        refuse_missteps(column, clock);
      if (!has_every_row) refuse_slower_rows(column, clock);
    }
  }

  bool is_timed() const { return is_timed_; }

  void take_empty_rows() {
    if (is_numbered() || options_.empty == EmptyRow::kNothing) return;
    std::vector<std::uint32_t> empty = empty_rows();
    // The column of `skips` has told what those between its rows are.
    if (!options_.empty && options_.skips) std::fill(empty.begin() + 1, empty.end() - 1, 0);
    if (!options_.empty) return refuse_empty_rows(empty);
    for (std::size_t row = 0; row < empty.size(); ++row) {
      if (empty[row] > 0) add(row, empty[row], options_.empty == EmptyRow::kLost);
    }
  }

  void fill_in() {
    trace_.intervals += std::llround(made_up_);
    if (added_.empty()) return;
    std::ranges::stable_sort(added_, {}, &Addition::before);
    std::vector<std::uint8_t> lost;
    auto copied = trace_.lost.begin();
    for (const Addition& addition : added_) {
      const auto next = trace_.lost.begin() + static_cast<std::ptrdiff_t>(addition.before);
      lost.insert(lost.end(), std::exchange(copied, next), next);
      const double packets = std::round(addition.rows * packets_a_row_);
      table_.check_limit(std::min(lost.size() + packets, 0x1p53), kMaxTracePackets, "packet");
      lost.insert(lost.end(), static_cast<std::size_t>(packets), addition.is_lost);
      trace_.intervals += addition.rows;
      // After a skip, what seemed to overlap the previous file is a turn later, and arrived.
      for (const std::uint64_t back : trace_.overlap) {
        if (addition.before == 0 && back <= lost.size()) lost[lost.size() - back] = 0;
      }
    }
    lost.insert(lost.end(), copied, trace_.lost.end());
    // What `sent` alone told of was put at the end, and has now found its place.
    while (options_.sent && lost.size() > options_.sent && lost.back() == 1) {
      lost.pop_back();
      trace_.intervals -= options_.format != TraceFormat::kCounts;
    }
    trace_.lost = std::move(lost);
  }

 private:
  struct Addition {
    std::uint64_t before;  // A packet.
    std::uint64_t rows;
    bool is_lost;
  };

  bool is_numbered() const { return options_.format == TraceFormat::kReceivedSeq; }

  std::string key_of(std::size_t column) const {
    const std::string name = table_.name_of(column);
    return name.starts_with('#') ? in_quotes(name) : name;
  }

  std::string remedy_if_sound(std::size_t column) const {
    return fmt::format(
        R"(If the rows are right as they stand, add where = {{ {} = "!none" }} (--where))",
        key_of(column));
  }

  // Sorted, the column would number or time the rows, but most are far from their neighbours.
  void refuse_shuffled_rows(std::size_t column) const {
    constexpr double kMostOfThem = 0.9;
    if (is_numbered()) return;
    std::vector<double> readings;
    std::vector<double> leaps;
    for (std::size_t row = 0; row < spans_.size(); ++row) {
      readings.push_back(reading_of(table_.cell(row, column)));
      if (!std::isfinite(readings.back())) return;
      if (row > 0) leaps.push_back(std::abs(readings[row] - readings[row - 1]));
    }
    std::ranges::sort(readings);
    std::vector<double> steps;
    for (std::size_t row = 1; row < readings.size(); ++row)
      steps.push_back(readings[row] - readings[row - 1]);
    const double step = median(steps);
    const bool orders_rows = is_named_as_time(table_, column)
                                 ? step > 0 && is_interval(step, options_.interval_ms)
                                 : step == 1 && mentions(table_.headings[column], "seq");
    const double even =
        std::ranges::count_if(steps, [&](double one) { return std::abs(one - step) < step / 2; });
    if (!orders_rows || even < kMostOfThem * steps.size() || median(leaps) <= kLongestHiccup * step)
      return;
    table_.refuse(table_.describe(column) +
                  " is out of order, which breaks outages up. Sort the rows by it. " +
                  remedy_if_sound(column));
  }

  // Outages would be too short. Far slower still, the time may be in a unit other than seconds.
  void refuse_slower_rows(std::size_t column, const Clock& clock) const {
    constexpr double kLeastSlowness = 1.5, kMostSlowness = 30;
    if (!is_named_as_time(table_, column) || clock.counts || clock.rows_a_tick > 1 ||
        clock.longest_pause > 0)
      return;
    const double step_ms = clock.step * (mentions(table_.label(column), R"(\bms\b)") ? 1 : 1000);
    const double slowness = step_ms / options_.interval_ms;
    if (!(slowness >= kLeastSlowness && slowness <= kMostSlowness)) return;
    table_.refuse(fmt::format("{} steps by {:.4g} ms, but `interval_ms` is {}. Correct that. {}",
                              table_.describe(column), step_ms, to_text(options_.interval_ms),
                              remedy_if_sound(column)));
  }

  void refuse_missteps(std::size_t column, const Clock& clock) const {
    const std::string name = key_of(column);
    const std::string if_sound = remedy_if_sound(column);
    if (clock.rows_a_tick > 1 && !keeps_time(clock)) {
      if (is_numbered() || !has_even_sets(column, clock)) return;
      if (!numbers_frames(column, clock)) {
        refuse_misstep(table_, column, {Misstep::Kind::kStands, first_repeat(column)},
                       "If several receivers take turns, pick one with `where`. " + if_sound);
      }
    }
    for (const Misstep& misstep : clock.missteps) {
      if (!is_telling(clock, misstep)) continue;
      const std::string remedy =
          hides_outages(clock) ? "If rows are missing, name a column of times as `skips` (--skips)"
          : misstep.missing == 0
              ? remedy_of_repeat(misstep)
              : fmt::format("If those were lost, add skips = {0} (--skips {0}){1}", name,
                            clock.is_stated ||
                                    (misstep.missing == 1 && clock.step == 1 && keeps_time(clock))
                                ? ". If rows come more slowly, raise `interval_ms`"
                                : "");
      refuse_misstep(table_, column, misstep, fmt::format("{}. {}", remedy, if_sound));
    }
  }

  bool shows_every_row(const Clock& clock) const {
    return !is_numbered() && clock.missteps.empty() && clock.rows_a_tick == 1 &&
           clock.longest_pause == 0 && clock.notation.turn == 0 && clock.made_up == 0 &&
           off_interval(clock.step, options_.interval_ms) < 1.01;
  }

  // As sequence numbers do, and unlike a total of bytes or retries.
  bool steps_exactly(std::size_t column, const Clock& clock) const {
    std::size_t exact = 0;
    for (std::size_t row = 1; row < spans_.size(); ++row) {
      const double step =
          reading_of(table_.cell(row, column)) - reading_of(table_.cell(row - 1, column));
      exact += std::abs(step / clock.step - 1) < 0.1;
    }
    return 4 * exact > 3 * spans_.size() || mentions(table_.headings[column], "seq");
  }

  static std::string remedy_of_repeat(const Misstep& misstep) {
    return misstep.row > 0 ? "Remove the rows that come twice"
                           : "Give the files in order and without overlap, or if the recording "
                             "started again, restarts = true (--restarts)";
  }

  bool hides_outages(const Clock& clock) const {
    constexpr double kLongOutageMs = 60'000;
    const double turn_ms = clock.notation.turn / clock.step * options_.interval_ms;
    return turn_ms > 0 && turn_ms < kLongOutageMs;
  }

  // A skip of so many packets may not show beside sequence numbers.
  static double blur_of(const Clock& clock) {
    return std::max({clock.rows_a_tick, clock.longest_pause / clock.step, 1.0 * kLongestHiccup});
  }

  // Sequence numbers show all of an outage but its whole turns, and more exactly than a time does.
  std::uint64_t skipped_by(const Clock& clock, const Misstep& misstep) const {
    const auto turn = static_cast<double>(trace_.turn);
    const auto missing = static_cast<double>(misstep.missing);
    if (turn < 2 * blur_of(clock)) return misstep.missing;
    const double turns = std::round(missing / turn) * turn;
    return turns > 0 && std::abs(missing - turns) <= 2 * blur_of(clock) ? std::llround(turns)
                                                                        : misstep.missing;
  }

  // A time may leap where a row holds the packets of those that it skips.
  Clock beside_counts(std::size_t column, const RowPace& pace, const Clock& by_packets) const {
    const auto strict = read_clock(table_, column, sized_by_time(spans_, surely_lasts), pace);
    // Where rows that stand out hold most of what is skipped, the logger always catches up.
    if (strict && strict->made_up <= rows_skipped(*strict)) return *strict;
    if (by_packets.missteps.empty()) return by_packets;
    // Then a skip may well have come in a quiet spell, if that explains them all.
    const auto whole = read_clock(table_, column, sized_by_time(spans_, may_last), pace);
    return whole && whole->missteps.empty() ? *whole : by_packets;
  }

  // It runs on from the walk's previous file, unless it starts again.
  std::optional<Clock> clock_of(std::size_t column) {
    const double interval_ms = options_.interval_ms;
    const RowPace pace{interval_ms, is_numbered(), static_cast<double>(trace_.turn)};
    std::optional<Clock> clock = read_clock(table_, column, spans_, pace);
    // A total of bytes or packets leaps with a large row too, however long that took.
    const auto tells_time = [&] {
      return is_named_as_time(table_, column) || clock->counts ||
             off_interval(clock->step, interval_ms) < 1.01;
    };
    if (clock && options_.format == TraceFormat::kCounts && tells_time())
      clock = beside_counts(column, pace, *clock);
    const auto earlier = options_.after.clocks.find(column);
    const bool runs_on = earlier != options_.after.clocks.end() && options_.restarts != true;
    const Range placed = placed_rows(spans_);
    if (!clock && runs_on && !placed.empty())
      clock = clock_of_few_rows(table_, column, placed, earlier->second);
    if (!clock) return clock;
    is_timed_ |= !clock->counts && !hides_outages(*clock) &&
                 (clock->rows_a_tick == 1 || keeps_time(*clock)) &&
                 2 * blur_of(*clock) <= trace_.turn;

    const Overhang others =
        is_numbered() ? Overhang() : overhang_of_others(table_, column, spans_, interval_ms);
    const std::optional<Misstep> at_join =
        runs_on ? misstep_at_join(earlier->second, *clock, spans_[placed.begin]) : std::nullopt;
    if (runs_on) clock->made_up += made_up_at_join(earlier->second, *clock, spans_[placed.begin]);
    if (tells_time() || options_.skips) made_up_ = std::max(made_up_, clock->made_up);
    if (at_join) clock->missteps.insert(clock->missteps.begin(), *at_join);
    if (!runs_on && others.before > 0)
      clock->missteps.insert(clock->missteps.begin(), {Misstep::Kind::kLags, 0, others.before});
    if (others.after > 0)
      clock->missteps.push_back({Misstep::Kind::kLags, spans_.size(), others.after});
    trace_.join.clocks[column] = {
        clock->notation, clock->step, clock->rows_a_tick, clock->last,
        end_ - spans_[placed.end - 1].place + static_cast<double>(others.after)};
    return clock;
  }

  std::size_t losses_in(Range packets) const {
    return std::ranges::count(std::span(trace_.lost).subspan(packets.begin, packets.size()), 1);
  }

  // One past the last row is the end.
  void add(std::size_t row, std::uint64_t rows, bool is_lost) {
    const bool is_inside = row < trace_.packets.size();
    added_.push_back({is_inside ? trace_.packets[row].begin : trace_.lost.size(), rows, is_lost});
  }

  // Sequence numbers tell of doubled and missing rows themselves. Beside them a time tells of a
  // silence that they miss, and another count tells that ones without a gap may be the wrong ones.
  bool is_telling(const Clock& clock, const Misstep& misstep) const {
    if (!is_numbered()) return true;
    return misstep.kind == Misstep::Kind::kSkips &&
           (clock.counts ? losses_ == 0 : misstep.missing > kLongestHiccup);
  }

  bool is_total_of_losses(std::size_t column) const {
    if (is_named_as_time(table_, column)) return false;
    for (std::size_t row = 1; row < spans_.size(); ++row) {
      const double step =
          value_of(table_.cell(row, column)) - value_of(table_.cell(row - 1, column));
      if (step != losses_in(trace_.packets[row])) return false;
    }
    return true;
  }

  // Whether it is the rows' own time, in minutes, seconds or a smaller unit.
  bool keeps_time(const Clock& clock) const {
    return is_interval(clock.step, options_.interval_ms) || clock.rate_varies ||
           (clock.notation.may_be_minutes && is_interval(60 * clock.step, options_.interval_ms));
  }

  // As the rows of several receivers are, and unlike a total of rare events or a lap's number.
  bool has_even_sets(std::size_t column, const Clock& clock) const {
    constexpr double kMostReceivers = 64;
    std::size_t changes = 0;
    std::size_t even = 0;
    for (std::size_t row = 1, began = 0; row < spans_.size(); ++row) {
      if (table_.cell(row, column) == table_.cell(row - 1, column)) continue;
      ++changes;
      even += row - std::exchange(began, row) == clock.rows_a_tick;
    }
    return clock.rows_a_tick <= kMostReceivers && 2 * even > changes;
  }

  // By its heading, unless another column tells the rows of a set apart as something else than a
  // frame's parts.
  bool numbers_frames(std::size_t column, const Clock& clock) const {
    constexpr const char* kFrames = "frame|sfn|slot|tti|gop|segment|block|chunk|burst";
    const auto period = static_cast<std::size_t>(clock.rows_a_tick);
    const auto names_receivers = [&](std::size_t other) {
      std::size_t turns = 0;
      for (std::size_t row = period; row < spans_.size(); ++row) {
        const std::string_view cell = table_.cell(row, other);
        turns += cell == table_.cell(row - period, other) && cell != table_.cell(row - 1, other);
      }
      const std::string& heading = table_.headings[other];
      return 2 * turns * period > spans_.size() * (period - 1) && !mentions(heading, kFrames) &&
             !mentions(heading, "^sf$|symbol|packet|pkt|index|idx|part|mark|size|len");
    };
    return mentions(table_.headings[column], kFrames) &&
           std::ranges::none_of(table_.unread, names_receivers);
  }

  std::size_t first_repeat(std::size_t column) const {
    std::size_t row = 1;
    while (row + 1 < spans_.size() && table_.cell(row, column) != table_.cell(row - 1, column))
      ++row;
    return row;
  }

  // Before each row, and after the last. Those that follow every row are the file's spacing.
  std::vector<std::uint32_t> empty_rows() const {
    std::vector<std::uint32_t> empty;
    for (const Table::Row& row : table_.rows) empty.push_back(row.empty_before);
    const std::uint32_t spacing =
        empty.size() > 1 ? *std::min_element(empty.begin() + 1, empty.end()) : 0;
    empty.push_back(table_.empty_at_end);
    for (std::uint32_t& count : empty) count = (count - std::min(count, spacing)) / (spacing + 1);
    return empty;
  }

  // People set blocks apart by an empty row or two, and files begin and end with some.
  void refuse_empty_rows(const std::vector<std::uint32_t>& empty) const {
    constexpr std::uint32_t kMostBetweenBlocks = 2;
    constexpr std::uint32_t kMostAtAnEnd = 8;
    constexpr std::size_t kNegligible = 20;
    const bool are_flags = options_.format != TraceFormat::kCounts;
    // Such flags need the empty rows to say anything.
    const bool are_all_alike = are_flags && losses_ % trace_.lost.size() == 0;
    // Beside other columns, a lost packet would still have a row.
    const bool may_end_in_losses = are_all_alike || (are_flags && table_.headings.size() == 1);
    std::optional<std::size_t> suspect;
    std::set<std::size_t> block_lengths;
    std::size_t inside = 0;
    for (std::size_t row = 0, began = 0; row < empty.size(); ++row) {
      if (empty[row] == 0) continue;
      const bool is_at_an_end = row == 0 || row + 1 == empty.size();
      if (!is_at_an_end) {
        inside += empty[row];
        block_lengths.insert(row - std::exchange(began, row));
      }
      const bool are_scattered =
          are_flags && block_lengths.size() > kMostBetweenBlocks && kNegligible * inside > losses_;
      if (is_at_an_end ? may_end_in_losses && empty[row] > kMostAtAnEnd
                       : are_all_alike || are_scattered || empty[row] > kMostBetweenBlocks) {
        suspect = suspect.value_or(std::min(row, table_.rows.size() - 1));
      }
    }
    if (!suspect) return;
    table_.refuse(
        R"(has empty rows beside it, which may be lost packets. Say what they are with empty = )"
        R"("lost", "received" or "nothing" (--empty))",
        suspect);
  }

  const Table& table_;
  const TraceOptions& options_;
  TraceFile& trace_;
  const std::size_t losses_ = losses_in({0, trace_.lost.size()});
  double packets_a_row_ = 1;
  double end_ = 0;      // The place after the last row.
  double made_up_ = 0;  // The rows whose packets are counted, and whose time is not.
  bool is_timed_ = false;
  std::vector<RowSpan> spans_;
  std::vector<Addition> added_;
};

}  // namespace

bool settle_absent_rows(const Table& table, std::span<const std::size_t> witnesses,
                        const TraceOptions& options, TraceFile& trace) {
  if (trace.packets.empty() || trace.lost.empty()) return false;
  AbsentRows absent(table, options, trace);
  if (options.skips) {
    absent.take_skips(*table.find(*options.skips));
  } else {
    absent.refuse_missteps(witnesses);
  }
  absent.take_empty_rows();
  absent.fill_in();
  return absent.is_timed();
}

}  // namespace layercast::inline scenario
