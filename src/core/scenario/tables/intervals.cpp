#include "core/scenario/tables/intervals.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "core/scenario/tables/median.h"

namespace layercast::inline scenario {
namespace {

// The previous piece took its last silent rows for an outage, which this one may count again.
// Returns how many of those packets are still to come.
std::int64_t leave_out_presumed_losses(std::vector<RowCounts>& intervals, const Join& after) {
  const auto first = std::ranges::find_if(intervals, std::identity(), &RowCounts::sent);
  if (first == intervals.end()) return after.presumed_lost;
  const std::int64_t surplus = first->sent - std::llround(after.packets_a_row);
  const std::int64_t twice =
      std::max<std::int64_t>(0, std::min({after.presumed_lost, surplus, first->lost}));
  *first = {first->sent - twice, first->lost - twice};
  return 0;
}

// A row with over so many times the usual packets has some of another row's.
constexpr double kLatePoll = 1.5;

// Rows that count no packet or lose most, one after the other.
struct Blackout {
  std::size_t end = 0;
  bool has_all_packets = false;
};

// The rest of one whose first rows lack so many packets. A row that counts those late may itself be
// cut short by the next outage, so only the whole tells.
Blackout blackout_from(const std::vector<RowCounts>& intervals, std::size_t row, double lacking,
                       double mean) {
  double owed = lacking;
  for (; row < intervals.size(); ++row) {
    const auto [sent, lost] = intervals[row];
    const double surplus = static_cast<double>(sent) - mean;
    if (sent > 0 && 2 * lost <= sent) {
      owed -= std::max(surplus, 0.0);
      break;
    }
    if (surplus < 0 || static_cast<double>(sent) > kLatePoll * mean) owed -= surplus;
  }
  return {row, owed < std::min(lacking, mean) / 2};
}

// The replay has one rate. An outage in which fewer packets were counted, or none, would be too
// short at that, unless the next rows count them late. Returns the packets added at the end.
std::int64_t lengthen_quiet_outages(std::vector<RowCounts>& intervals, const Table& table,
                                    const TraceOptions& options) {
  // A recording may begin just before its sender does.
  constexpr std::size_t kMostRowsEarly = 2;
  const bool are_totals = options.totals == true;
  const bool runs_on = options.after.packets_a_row > 0 && options.restarts != true;
  const double at_first = runs_on ? options.after.packets_a_row : usual_packets(intervals);
  std::int64_t added_at_end = 0;
  constexpr double kQuiet = 0.9;
  constexpr std::size_t kMostRowsLate = 2;
  // At a lower rate, an interval may be silent by chance.
  constexpr double kLeastSilence = 8;
  std::size_t unspent = 0;  // The first row that has made up for no silence before it.
  Blackout blackout;
  double packets = 0;
  double rows = 0;
  std::size_t silent_inside = 0;
  for (std::size_t row = 0; row < intervals.size();) {
    const double mean = rows > 0 ? packets / rows : intervals[row].sent == 0 ? at_first : 0;
    const auto is_quiet = [&](std::size_t at) {
      const auto [sent, lost] = intervals[at];
      const bool falls_silent = at + 1 < intervals.size() && intervals[at + 1].sent == 0;
      return sent < kQuiet * mean && (sent == 0 || 2 * lost > sent || falls_silent);
    };
    std::size_t end = row;
    std::size_t silent = 0;
    double lacking = 0;
    for (; end < intervals.size() && is_quiet(end); ++end) {
      lacking += mean - intervals[end].sent;
      silent += intervals[end].sent == 0;
    }
    double owed = lacking;
    for (std::size_t next = end; next < std::min(end + kMostRowsLate, intervals.size()); ++next) {
      owed -= std::max(intervals[next].sent - mean, 0.0);
    }
    if (end > row && end > blackout.end) blackout = blackout_from(intervals, end, lacking, mean);
    const bool is_last = end == intervals.size();
    // A late poll takes the packets of those that follow it at once.
    double early = 0;
    if (row > unspent && rows > 1) {
      const auto before = static_cast<double>(intervals[row - 1].sent);
      const double usual = (packets - before) / (rows - 1);
      if (before > kLatePoll * usual) early = before - usual + (mean - usual) * (end - row);
    }
    const bool needs_next_rows = early < kQuiet * lacking && owed < kQuiet * lacking;
    if (end > row) unspent = end + (needs_next_rows ? kMostRowsLate : 0);
    const bool is_made_up = blackout.has_all_packets || owed - early <= (1 - kQuiet) * lacking ||
                            (owed < lacking && owed < mean / 2);
    // Totals may have been read twice.
    const bool is_chance = silent > 0 && (owed < kLeastSilence || (are_totals && end == row + 1));
    const bool is_early = rows == 0 && !runs_on && silent + row <= kMostRowsEarly;
    const bool is_outage = !is_made_up && !is_early && (is_last || !is_chance);
    if (is_outage && is_last && silent > 0) {
      table.note("its last " + counted(silent, "row") +
                 " sent nothing, which is read as an outage");
    } else if (is_outage) {
      silent_inside += silent;
    }
    for (end = std::max(end, row + 1); row < end; ++row) {
      RowCounts& interval = intervals[row];
      const std::int64_t more =
          is_outage ? std::llround((mean - interval.sent) * owed / lacking) : 0;
      interval = {interval.sent + more, interval.lost + more};
      if (is_last) added_at_end += more;
      packets += static_cast<double>(interval.sent);
      rows += packets > 0;
    }
  }
  if (silent_inside > 0)
    table.note(counted(silent_inside, "row") + " sent nothing, which is read as an outage");
  return added_at_end;
}

// Which rows have their losses at their end, and not at their start. A row's losses can join those
// of the rows before it or after it, and the longest outage has first choice.
std::vector<bool> losses_come_last(const std::vector<RowCounts>& intervals) {
  struct Outage {
    std::int64_t lost;
    std::size_t first, last;  // Those between lose all.
  };
  std::vector<Outage> outages;
  Outage open{intervals.front().lost, 0, 0};
  for (std::size_t row = 1; row < intervals.size(); ++row) {
    open = {open.lost + intervals[row].lost, open.first, row};
    if (intervals[row].lost == intervals[row].sent && row + 1 < intervals.size()) continue;
    outages.push_back(std::exchange(open, {intervals[row].lost, row, row}));
  }
  std::ranges::stable_sort(outages, std::greater(), &Outage::lost);
  std::vector<bool> is_taken(intervals.size());
  std::vector<bool> come_last(intervals.size());
  for (const auto& [lost, first, last] : outages) {
    if (is_taken[first] || intervals[first].lost == 0) {
      if (last > first + 1) is_taken[last] = true;
    } else if (lost - intervals[first].lost > (come_last[last] ? intervals[last].lost : 0)) {
      come_last[first] = is_taken[first] = is_taken[last] = true;
    }
  }
  return come_last;
}

}  // namespace

double usual_packets(const std::vector<RowCounts>& intervals) {
  std::vector<double> packets;
  for (const RowCounts& interval : intervals) {
    if (interval.sent > 0) packets.push_back(interval.sent);
  }
  return packets.empty() ? 0 : median(packets);
}

TraceFile replay_of(std::vector<RowCounts> intervals, const Table& table,
                    const TraceOptions& options) {
  const std::optional<std::uint32_t> sent = options.sent;
  const bool ends_in_silence = intervals.back().sent == 0;
  if (std::ranges::max(intervals, {}, &RowCounts::sent).sent == 0 && !sent &&
      options.after.packets_a_row == 0)
    table.refuse("has no packet; if all is lost, give `sent`");
  const double usual = usual_packets(intervals);
  Join join{.packets_a_row = usual > 0 ? usual : options.after.packets_a_row};
  join.presumed_lost = leave_out_presumed_losses(intervals, options.after);
  join.presumed_lost += lengthen_quiet_outages(intervals, table, options);
  const std::vector<bool> come_last = losses_come_last(intervals);
  TraceFile trace{.intervals = intervals.size(), .join = join};
  for (std::size_t row = 0; row < intervals.size(); ++row) {
    const auto [packets, lost] = intervals[row];
    const std::size_t begin = trace.lost.size();
    table.check_limit(begin + packets, kMaxTracePackets, "packet");
    trace.lost.resize(begin + packets, 0);
    std::fill_n(trace.lost.end() - (come_last[row] ? lost : packets), lost, 1);
    trace.packets.push_back({begin, trace.lost.size()});
  }
  if (trace.lost.empty() && !sent) table.refuse("has no packet; if all is lost, give `sent`");
  if (!ends_in_silence || !sent) return trace;
  // The last outage is as long as `sent` says.
  while (trace.lost.size() > *sent && trace.lost.back() == 1) trace.lost.pop_back();
  trace.lost.resize(std::max<std::size_t>(trace.lost.size(), *sent), 1);
  for (Range& packets : trace.packets) {
    packets = {std::min(packets.begin, trace.lost.size()),
               std::min(packets.end, trace.lost.size())};
  }
  return trace;
}

void join_losses(std::vector<std::uint8_t>& walk, std::size_t join, std::size_t packets_a_row) {
  constexpr std::size_t kRowsAround = 4;
  const auto within = [&](std::size_t rows) {
    const std::size_t before = std::min(join, rows * packets_a_row);
    const std::size_t after = std::min(walk.size() - join, rows * packets_a_row);
    return std::span(walk).subspan(join - before, before + after);
  };
  const auto longest_outage = [&] {
    std::size_t longest = 0, run = 0;
    for (const std::uint8_t lost : within(kRowsAround))
      longest = std::max(longest, run = lost != 0 ? run + 1 : 0);
    return longest;
  };
  const std::span rows = within(1);
  const std::vector as_read(rows.begin(), rows.end());
  const std::size_t longest = longest_outage();
  const std::size_t middle = std::min(join, packets_a_row);
  std::ranges::sort(rows.first(middle));
  std::ranges::sort(rows.subspan(middle), std::greater());
  if (longest_outage() <= longest) std::ranges::copy(as_read, rows.begin());
}

}  // namespace layercast::inline scenario
