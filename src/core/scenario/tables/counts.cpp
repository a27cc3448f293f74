// Reads each interval's counts.
#include <fmt/ranges.h>

#include <cmath>

#include "core/scenario/tables/intervals.h"
#include "core/scenario/tables/sums.h"
#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {

static auto names_of_counts(const Table& table, const TraceOptions& options) {
  auto names = options.counts;
  for (const char* count : {"sent", "lost", "received"}) {
    if (options.counts.empty() && table.find(count)) names[count] = count;
  }
  const bool is_whole = !options.counts.empty() || names.size() == table.unread.size();
  if (options.column) names = {{"lost", *options.column}};
  for (const auto& [count, name] : names) {
    if (auto at = table.find(name);
        at && mentions(table.label(*at), R"(%|pct|percent|rate\b|\b(ratio|fraction)\b)"))
      table.refuse(in_quotes(name) + " is a percentage, and no count of packets");
  }
  if (is_whole && names.size() > 1) return names;
  table.ask("is not headed just sent, lost and received",
            R"(Name two of them: column = { sent = "A", lost = "B" } (--column sent=A,lost=B).)");
}

// Whether it falls about as far as it rises, and by more than a few late packets. No total does.
static bool wanders(const Table& table, std::size_t column) {
  constexpr double kFewPackets = 8;
  double up = 0, down = 0;
  for (std::size_t row = 1; row < table.rows.size(); ++row) {
    const double step = value_of(table.cell(row, column)) - value_of(table.cell(row - 1, column));
    (step > 0 ? up : down) += std::abs(step);
  }
  return up > kFewPackets && down > 0.8 * up;
}

using CountColumns = std::map<std::string, std::size_t>;

static void refuse_doubtful_totals(const Table& table, const CountColumns& columns,
                                   std::optional<bool> totals) {
  for (const auto& [count, column] : columns) {
    if (totals == false || !table.rises(column)) continue;
    for (const auto& [other_count, other] : columns) {
      if (table.rises(other) || !wanders(table, other)) continue;
      table.refuse(
          table.describe(column) + " looks like running totals, but " + table.describe(other) +
          " does not; make them alike, or add totals = false (--totals=false) if neither is");
    }
    if (!totals)
      table.refuse(table.describe(column) +
                   " looks like running totals; add totals = true or false (--totals)");
  }
}

static std::vector<RowCounts> counts_in(const Table& table, const CountColumns& columns) {
  std::vector<RowCounts> intervals;
  for (std::size_t row = 0; row < table.rows.size(); ++row) {
    const auto count = [&](const char* name) { return table.whole(row, columns.at(name), true); };
    const auto sent = columns.contains("sent") ? count("sent") : count("received") + count("lost");
    const auto lost = columns.contains("lost") ? count("lost") : sent - count("received");
    if (columns.size() == 3 && sent != lost + count("received"))
      table.refuse("sent is not lost plus received; name the two to trust in `column`", row);
    intervals.push_back({sent, lost});
  }
  return intervals;
}

// Whether the totals count on from those of the walk's previous file.
static bool runs_on(const Table& table, const RowCounts& first, const TraceOptions& options) {
  constexpr double kMostRows = 3;
  const Join& after = options.after;
  if (!after.totals || options.restarts == true || first.sent < after.totals->sent) return false;
  const std::int64_t arrived = first.sent - after.totals->sent - (first.lost - after.totals->lost);
  if (!options.restarts && (arrived < 0 || arrived > kMostRows * after.packets_a_row)) {
    table.refuse(
        "is far from the previous file's totals. Say whether they are another count, with "
        "restarts = true or false (--restarts)",
        0);
  }
  return true;
}

// Leaves each row its own packets and losses. A loss may be negative.
static void take_differences(Table& table, std::vector<RowCounts>& rows,
                             const TraceOptions& options) {
  RowCounts base;
  if (runs_on(table, rows.front(), options)) {
    base = *options.after.totals;
  } else if (rows.size() > 1 && rows.front().sent > 0 &&
             rows.front().sent >= 3 * rows.back().sent / std::ssize(rows)) {
    // They began long before the file, so its first row is no interval.
    base = rows.front();
    rows.erase(rows.begin());
    table.rows.erase(table.rows.begin());
  }
  for (RowCounts& row : rows) {
    const RowCounts before = std::exchange(base, row);
    row = {row.sent - before.sent, row.lost - before.lost};
  }
}

static void leave_out_sums(Table& table, std::vector<RowCounts>& intervals) {
  // A sender's and a receiver's summary differ by the packets in flight, and only the second knows
  // of losses.
  constexpr double kInFlight = 0.02;
  std::vector<std::vector<std::int64_t>> values;
  values.reserve(intervals.size());
  for (const RowCounts& interval : intervals) values.push_back({interval.sent, interval.lost});
  std::vector<std::size_t> sums = rows_of_sums(values, kInFlight);
  for (auto& row : values) row.pop_back();
  for (const std::size_t row : rows_of_sums(values, kInFlight)) {
    if (intervals[row].lost == 0 && row + 2 >= intervals.size()) sums.push_back(row);
  }
  std::ranges::sort(sums);
  for (std::size_t row = 0, rows = intervals.size(); row < rows; ++row) {
    if (row + 2 >= rows && std::ranges::binary_search(sums, row)) continue;
    if (isalpha(*table.cell(row, 0).data()) && isdigit(*table.cell((row + 3) % rows, 0).data()))
      table.refuse("has a label and no time; if it is a summary, remove it or use `where`", row);
  }
  std::size_t kept = 0;
  for (std::size_t row = 0; row < intervals.size(); ++row) {
    if (std::ranges::binary_search(sums, row)) {
      table.note(fmt::format("leaving out line {}, a sum of the others", table.rows[row].line));
      continue;
    }
    intervals[kept] = intervals[row];
    table.rows[kept++] = table.rows[row];
  }
  intervals.resize(kept);
  table.rows.resize(kept);
}

// A receiver takes a loss back if the packet was only late. Beyond that it counted a duplicate.
static void take_back_late_packets(const Table& table, std::vector<RowCounts>& intervals) {
  constexpr std::size_t kMostRowsLate = 2;
  std::int64_t duplicates = 0;
  for (std::size_t row = 0; row < intervals.size(); ++row) {
    std::int64_t& lost = intervals[row].lost;
    for (std::size_t back = 1; lost < 0 && back <= std::min(row, kMostRowsLate); ++back) {
      const std::int64_t late = std::min(-lost, intervals[row - back].lost);
      intervals[row - back].lost -= late;
      lost += late;
    }
    if (intervals[row].sent < 0)
      table.refuse("the count restarts; split the file here and give `joined`", row);
    if (lost > intervals[row].sent || -2 * lost > intervals[row].sent + 1)
      table.refuse("has more lost or received than were sent", row);
    duplicates -= std::min<std::int64_t>(lost, 0);
    lost = std::max<std::int64_t>(lost, 0);
  }
  if (duplicates > 0)
    table.note("leaving out " + counted(duplicates, "duplicate") +
               ", which its counts took for late packets");
}

TraceFile read_counts(Table& table, const TraceOptions& options) {
  CountColumns columns;
  std::vector<std::string> described;
  for (const auto& [count, name] : names_of_counts(table, options)) {
    columns[count] = table.read_once(name);
    described.insert(described.begin(), table.describe(columns[count]));
  }
  refuse_doubtful_totals(table, columns, options.totals);
  std::vector<RowCounts> intervals = counts_in(table, columns);
  const RowCounts last = intervals.back();
  if (options.totals == true) take_differences(table, intervals, options);
  leave_out_sums(table, intervals);
  take_back_late_packets(table, intervals);
  TraceFile trace = replay_of(std::move(intervals), table, options);
  trace.column = fmt::to_string(fmt::join(described, ", "));
  if (options.totals == true) trace.join.totals = last;
  return trace;
}

}  // namespace layercast::inline scenario
