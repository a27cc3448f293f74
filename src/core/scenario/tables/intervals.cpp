#include "core/scenario/tables/intervals.h"

#include <algorithm>
#include <cmath>
#include <functional>

namespace layercast::inline scenario {
namespace {

// The replay has one rate. An outage in which fewer packets were counted, or none, would be too
// short at that, unless the next rows count them late.
void lengthen_quiet_outages(std::vector<RowCounts>& intervals, const Table& table,
                            bool are_totals) {
  constexpr double kQuiet = 0.9;
  constexpr std::size_t kMostRowsLate = 2;
  // At a lower rate, an interval may be silent by chance.
  constexpr double kLeastSilence = 8;
  double packets = 0;
  double rows = 0;
  std::size_t silent_inside = 0;
  for (std::size_t row = 0; row < intervals.size();) {
    const double mean = rows > 0 ? packets / rows : 0;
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
    const bool is_last = end == intervals.size();
    const bool is_made_up = owed <= (1 - kQuiet) * lacking || (owed < lacking && owed < mean / 2);
    // Totals may have been read twice.
    const bool is_chance = silent > 0 && (owed < kLeastSilence || (are_totals && end == row + 1));
    const bool is_outage = !is_made_up && (is_last || !is_chance);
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
      packets += static_cast<double>(interval.sent);
      rows += packets > 0;
    }
  }
  if (silent_inside > 0)
    table.note(counted(silent_inside, "row") + " sent nothing, which is read as an outage");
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

TraceFile replay_of(std::vector<RowCounts> intervals, const Table& table,
                    const TraceOptions& options) {
  const std::optional<std::uint32_t> sent = options.sent;
  const bool ends_in_silence = intervals.back().sent == 0;
  if (std::ranges::max(intervals, {}, &RowCounts::sent).sent == 0 && !sent)
    table.refuse("has no packet; if all is lost, give `sent`");
  lengthen_quiet_outages(intervals, table, options.totals == true);
  const std::vector<bool> come_last = losses_come_last(intervals);
  TraceFile trace{.intervals = intervals.size()};
  for (std::size_t row = 0; row < intervals.size(); ++row) {
    const auto [packets, lost] = intervals[row];
    const std::size_t begin = trace.lost.size();
    table.check_limit(begin + packets, kMaxTracePackets, "packet");
    trace.lost.resize(begin + packets, 0);
    std::fill_n(trace.lost.end() - (come_last[row] ? lost : packets), lost, 1);
    trace.packets.push_back({begin, trace.lost.size()});
  }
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

}  // namespace layercast::inline scenario
