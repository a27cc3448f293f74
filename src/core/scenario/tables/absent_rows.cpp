#include "core/scenario/tables/absent_rows.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "core/scenario/tables/clocks.h"
#include "core/scenario/tables/median.h"

namespace layercast::inline scenario {
namespace {

class AbsentRows {
 public:
  AbsentRows(const Table& table, const TraceOptions& options, TraceFile& trace)
      : table_(table), options_(options), trace_(trace) {
    std::vector<double> sizes;
    for (const Range packets : trace.packets) {
      if (!packets.empty()) sizes.push_back(packets.size());
    }
    packets_a_row_ = std::max(median(sizes), 1.0);
    for (const Range packets : trace.packets) {
      const auto place = is_numbered() ? packets.begin : spans_.size();
      spans_.push_back({.place = is_numbered() && packets.empty() ? -1.0 : place,
                        .size = packets.size() / packets_a_row_,
                        .has_loss = packets.empty() || losses_in(packets) > 0});
    }
  }

  void take_skips(std::size_t column) {
    const std::optional<Clock> clock = clock_of(column);
    if (!clock)
      table_.refuse(table_.describe(column) + " does not step evenly, so it shows no `skips`");
    for (const Misstep& misstep : clock->missteps) {
      if (misstep.kind != Misstep::Kind::kSkips) {
        refuse_misstep(table_, column, misstep, "Remove the rows that come twice");
      }
      if (is_telling(*clock, misstep)) add(misstep.row, misstep.missing, true);
    }
  }

  void refuse_missteps(std::size_t column) {
    // A steady walk steps as evenly as a clock, but a walker may slow down or stop.
    if (mentions(table_.headings[column],
                 "dist|odom|itude|(^|[^a-z])(lat|lon|lng|alt|met(re|er)s)([^a-z]|$)")) {
      return;
    }
    const std::optional<Clock> clock = clock_of(column);
    if (!clock || is_total_of_losses(column)) return;
    std::string name = table_.name_of(column);
    if (name.starts_with('#')) name = in_quotes(name);
    const std::string if_sound = fmt::format(
        R"(If the rows are right as they stand, add where = {{ {} = "!none" }} (--where))", name);
    if (clock->rows_a_tick > 1 && !keeps_time(*clock)) {
      if (is_numbered() || !has_even_sets(column, *clock)) return;
      refuse_misstep(table_, column, {Misstep::Kind::kStands, first_repeat(column)},
                     "If several receivers take turns, pick one with `where`. " + if_sound);
    }
    for (const Misstep& misstep : clock->missteps) {
      if (!is_telling(*clock, misstep)) continue;
      const std::string remedy =
          misstep.kind != Misstep::Kind::kSkips
              ? "Remove the rows that come twice"
              : fmt::format(
                    "If those were lost, add skips = {0} (--skips {0}){1}", name,
                    clock->is_stated ? ". If rows come more slowly, raise `interval_ms`" : "");
      refuse_misstep(table_, column, misstep, fmt::format("{}. {}", remedy, if_sound));
    }
  }

  bool is_timed() const { return is_timed_; }

  void take_empty_rows() {
    if (is_numbered() || options_.empty == EmptyRow::kNothing) return;
    const std::vector<std::uint32_t> empty = empty_rows();
    if (!options_.empty) return refuse_empty_rows(empty);
    for (std::size_t row = 0; row < empty.size(); ++row) {
      if (empty[row] > 0) add(row, empty[row], options_.empty == EmptyRow::kLost);
    }
  }

  void fill_in() {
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

  // It runs on from the walk's previous file, unless it starts again.
  std::optional<Clock> clock_of(std::size_t column) {
    std::optional<Clock> clock =
        read_clock(table_, column, spans_, is_numbered() ? 0 : options_.interval_ms);
    if (!clock) return clock;
    is_timed_ |= !clock->counts && (clock->rows_a_tick == 1 || keeps_time(*clock));
    if (spans_.front().place < 0 || spans_.back().place < 0) return clock;
    const auto reading_at = [&](double place, std::size_t row) {
      return (row == 0 ? clock->first : clock->last) + (place - spans_[row].place) * clock->step;
    };
    const double end = is_numbered() ? trace_.lost.size() : spans_.size();
    trace_.join.clocks[column] = reading_at(end, spans_.size() - 1);
    const auto due = options_.after.clocks.find(column);
    if (due == options_.after.clocks.end() || options_.restarts == true) return clock;
    const double leap = (reading_at(0, 0) - due->second) / clock->step;
    const double missing = std::round(leap - std::max(spans_.front().size - 1, 0.0));
    if (missing >= clock->rows_a_tick + (clock->rows_a_tick > 1) && missing < 0x1p53) {
      clock->missteps.insert(clock->missteps.begin(),
                             {Misstep::Kind::kSkips, 0, static_cast<std::uint64_t>(missing)});
    }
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
    constexpr std::uint64_t kLongestHiccup = 8;
    if (!is_numbered()) return true;
    return misstep.kind == Misstep::Kind::kSkips &&
           (clock.counts ? losses_ == 0 : misstep.missing > kLongestHiccup);
  }

  bool is_total_of_losses(std::size_t column) const {
    for (std::size_t row = 1; row < spans_.size(); ++row) {
      const double step =
          value_of(table_.cell(row, column)) - value_of(table_.cell(row - 1, column));
      if (step != losses_in(trace_.packets[row])) return false;
    }
    return true;
  }

  // Whether it is the rows' own time, in minutes, seconds or a smaller unit.
  bool keeps_time(const Clock& clock) const {
    const auto is_interval = [&](double step) {
      const double units = std::log10(step / options_.interval_ms) / 3;
      return std::abs(units - std::round(units)) < 0.04;
    };
    return is_interval(clock.step) || (clock.may_be_minutes && is_interval(60 * clock.step));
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
      if (is_at_an_end ? are_all_alike && empty[row] > kMostAtAnEnd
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
    for (const std::size_t column : witnesses) absent.refuse_missteps(column);
    absent.take_empty_rows();
  }
  absent.fill_in();
  return absent.is_timed();
}

}  // namespace layercast::inline scenario
