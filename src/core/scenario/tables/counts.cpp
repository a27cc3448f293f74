// Reads each interval's counts.

#include "core/scenario/tables/intervals.h"
#include "core/scenario/tables/left_out.h"
#include "core/scenario/tables/written_times.h"

namespace layercast::inline scenario {

static auto names_of_counts(const Table& table, const TraceOptions& options) {
  auto names = options.counts;
  for (const char* count : {"sent", "lost", "received"}) {
    if (options.counts.empty() && table.find(count)) names[count] = count;
  }
  const auto is_named = [&](std::optional<std::size_t> column) {
    return std::ranges::any_of(
        names, [&](const auto& named) { return table.find(named.second) == column; });
  };
  const bool is_whole = !options.counts.empty() || std::ranges::all_of(table.unread, is_named);
  if (options.column) names = {{"lost", *options.column}};
  for (const auto& [count, name] : names) {
    if (auto at = table.find(name);
        at && mentions(table.label(*at), R"(%|pct|percent|rate\b|\b(ratio|fraction)\b)"))
      table.refuse(in_quotes(name) + " is a percentage, and no count of packets");
  }
  // A count under its own heading is a witness against two that are not both under theirs.
  const auto is_own = [&](const auto& named) {
    return table.find(named.first) == table.find(named.second);
  };
  if (names.size() == 2 && !std::ranges::all_of(names, is_own)) {
    for (const char* count : {"sent", "lost", "received"}) {
      if (table.find(count) && std::ranges::count(table.unread, table.find(count)) > 0 &&
          !is_named(table.find(count)))
        names.try_emplace(count, count);
    }
  }
  if (is_whole && names.size() > 1) return names;
  table.ask("is not headed just sent, lost and received",
            R"(Name two of them: column = { sent = "A", lost = "B" } (--column sent=A,lost=B).)");
}

// Whether it falls about as far as it rises, and by more than a few late packets. No total does.
static bool wanders(const Table& table, std::size_t column) {
  constexpr double kFewPackets = 8;
  double up = 0, down = 0;
  for (const double step : table.steps(column)) (step > 0 ? up : down) += std::abs(step);
  return up > kFewPackets && down > 0.8 * up;
}

using CountColumns = std::map<std::string, std::size_t>;

static void refuse_doubtful_totals(const Table& table, const CountColumns& columns,
                                   const TraceOptions& options) {
  // Late packets take a total of losses down again.
  const bool losses_may_fall = options.totals == true && options.surplus;
  for (const auto& [count, column] : columns) {
    // Totals with the newest first never rise, and mostly fall. No rate does that for long.
    constexpr std::ptrdiff_t kFewFalls = 8;
    std::vector<double> steps = table.steps(column);
    std::erase(steps, 0);
    if (count != "lost" && std::ssize(steps) >= kFewFalls &&
        2 * steps.size() >= table.rows.size() && std::ranges::max(steps) < 0) {
      table.refuse(table.describe(column) +
                   " looks like running totals with the newest first; put the oldest first, or add "
                   "totals = false (--totals=false) if they are none");
    }
    if (!table.rises(column)) continue;
    for (const auto& [other_count, other] : columns) {
      if (table.rises(other) || !wanders(table, other)) continue;
      if (other_count == "lost" && losses_may_fall) continue;
      table.refuse(fmt::format(
          "{} looks like running totals, but {} does not; make them alike, or add totals = false "
          "(--totals=false) if neither is{}",
          table.describe(column), table.describe(other),
          other_count == "lost"
              ? R"(. If late packets lower it, add totals = true and surplus = "late" (--totals --surplus late))"
              : ""));
    }
    if (!options.totals)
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
      table.refuse(
          "sent is not lost plus received; name the two to trust in `column`, and if "
          "that is done, the third in where = { NAME = \"!none\" }",
          row);
    intervals.push_back({sent, lost});
  }
  return intervals;
}

static RowFate fate_of(const Table& table, const Table::Row& row, const CountColumns& columns) {
  const auto count = [&](const char* name) { return value_of(table.cell(row, columns.at(name))); };
  const double arrived =
      columns.contains("received") ? count("received") : count("sent") - count("lost");
  const double sent = count(columns.contains("sent") ? "sent" : "lost");
  if (arrived > 0) return RowFate::kArrived;
  return sent > 0 ? RowFate::kLost : sent == 0 ? RowFate::kNothingSent : RowFate::kUnsaid;
}

// Rows that have a time and no counts become empty rows. Totals make up for them by themselves.
static void take_out_empty_counts(Table& table, const CountColumns& columns,
                                  const TraceOptions& options) {
  std::vector<Table::Row> kept;
  std::uint32_t empty = 0;
  for (std::size_t row = 0; row < table.rows.size(); ++row) {
    const auto is_empty = [&](const auto& named) { return table.cell(row, named.second).empty(); };
    if (!std::ranges::all_of(columns, is_empty)) {
      kept.push_back(table.rows[row]);
      if (options.totals != true) kept.back().empty_before += empty;
      empty = 0;
    } else if (options.empty) {
      empty += table.rows[row].empty_before + 1;
    } else {
      table.refuse("has no counts; say what that means with " + kEmptyKey, row);
    }
  }
  if (kept.empty()) table.refuse("has no counts");
  table.rows = std::move(kept);
  table.empty_at_end += empty;
}

// Leaves each row its own packets and losses. A loss may be negative.
static void take_differences(Table& table, std::vector<RowCounts>& rows,
                             const TraceOptions& options) {
  constexpr double kMostRows = 3;
  const Join& after = options.after;
  RowCounts base;
  if (after.totals && options.restarts != true && rows.front().sent >= after.totals->sent) {
    base = *after.totals;  // They count on from the walk's previous file.
    const std::int64_t arrived = rows.front().sent - base.sent - (rows.front().lost - base.lost);
    if (!options.restarts && (arrived < 0 || arrived > kMostRows * after.packets_a_row)) {
      table.refuse(
          "is far from the previous file's totals. Say whether they are another count, with "
          "restarts = true or false (--restarts)",
          0);
    }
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

// The rows that count what the rows before them did not: those sent nothing or little, or a time
// shows that they are missing. No row at the table's end is among them, as sums stand there.
static std::vector<std::size_t> catch_up_rows(const Table& table,
                                              const std::vector<RowCounts>& intervals) {
  const double usual = usual_packets(intervals);
  std::vector<std::size_t> found;
  double lacking = 0;
  for (std::size_t row = 0; row + 2 < intervals.size(); ++row) {
    const double surplus = static_cast<double>(intervals[row].sent) - usual;
    const auto explains = [&](double packets) {
      return packets > usual && std::abs(packets - surplus) <= usual + surplus / 20;
    };
    const auto skips_as_many = [&](std::size_t column) {
      const auto step = [&](std::size_t to) {
        return time_in(table.cell(to, column)) - time_in(table.cell(to - 1, column));
      };
      return row > 0 && is_named_as_time(table, column) && step(row + 1) > 0 && step(row + 2) > 0 &&
             explains(usual * ((step(row) + step(row + 1)) / step(row + 2) - 2));
    };
    if (surplus > usual && (explains(lacking) || std::ranges::any_of(table.unread, skips_as_many)))
      found.push_back(row);
    lacking = surplus < -usual / 10 ? lacking - surplus : 0;
  }
  return found;
}

// Sorted. A sender's and a receiver's summary differ by the packets in flight, and only the second
// knows of losses.
static std::vector<std::size_t> summaries(const std::vector<RowCounts>& intervals,
                                          const std::vector<std::size_t>& no_sums) {
  constexpr double kInFlight = 0.02;
  auto values = each_of<Values>(intervals, [](RowCounts row) { return Values{row.sent}; });
  const std::vector<std::size_t> of_sent = rows_of_sums(values, kInFlight, no_sums);
  for (std::size_t row = 0; row < values.size(); ++row) values[row].push_back(intervals[row].lost);
  std::vector<std::size_t> sums;
  for (const std::size_t row : of_sent) {
    const bool ends_a_run =
        row + 2 >= values.size() || std::ranges::binary_search(of_sent, row + 1);
    if (intervals[row].lost != 0 || !ends_a_run) continue;
    sums.push_back(row);
    values[row] = {0, 0};  // The receiver's summary does not count the sender's.
  }
  std::ranges::copy(rows_of_sums(values, kInFlight, no_sums), std::back_inserter(sums));
  std::ranges::sort(sums);
  return sums;
}

static std::vector<std::size_t> sums_among(const Table& table,
                                           const std::vector<RowCounts>& intervals) {
  std::vector<std::size_t> sums = summaries(intervals, {});
  const std::vector<std::size_t> no_sums = catch_up_rows(table, intervals);
  if (no_sums.empty()) return sums;
  // Such a row may equal the sum of others by chance. Laps show themselves by their other sums, but
  // not by a last one that counts this row too.
  std::vector<std::size_t> others = summaries(intervals, no_sums);
  const bool counts_them = !others.empty() && others.back() + 1 == intervals.size();
  return counts_them || std::ranges::includes(no_sums, sums) ? others : sums;
}

static void leave_out_sums(Table& table, std::vector<RowCounts>& intervals, bool are_totals) {
  // No difference of two totals is a summary.
  const std::vector<std::size_t> sums =
      are_totals ? std::vector<std::size_t>() : sums_among(table, intervals);
  for (std::size_t row = 0, rows = intervals.size(); row < rows; ++row) {
    if (row + 2 >= rows && std::ranges::binary_search(sums, row)) continue;
    if (isalpha(*table.cell(row, 0).data()) && isdigit(*table.cell((row + 3) % rows, 0).data()))
      table.refuse("has a label and no time; if it is a summary, remove it or use `where`", row);
  }
  for (const std::size_t row : sums)
    table.note(fmt::format("leaving out line {}, a sum of the others", table.rows[row].line));
  std::size_t kept = 0;
  for (std::size_t row = 0; row < intervals.size(); ++row) {
    if (std::ranges::binary_search(sums, row)) continue;
    intervals[kept] = intervals[row];
    table.rows[kept++] = table.rows[row];
  }
  intervals.resize(kept);
  table.rows.resize(kept);
}

// Loggers write -1 for "no report". A late packet gives that too, but only after a loss, and where
// many are late, some rows have more than one.
static void refuse_minus_one(const Table& table, const std::vector<RowCounts>& rows,
                             std::size_t column) {
  if (std::ranges::min(rows, {}, &RowCounts::lost).lost != -1) return;
  std::int64_t lost = 0;
  for (std::size_t row = 0; row < rows.size(); lost += rows[row++].lost) {
    if (rows[row].lost != -1 || rows[row].sent == 0) continue;
    if (lost > 0 && (row + 1 == rows.size() || rows[row + 1].lost != -1)) continue;
    table.refuse(table.describe(column) +
                     " is -1, which may stand for no report. Write the row's packets as lost, or "
                     "if one came late or twice, add " +
                     vouching_for(table, column),
                 row);
  }
}

// A negative loss is a late packet, which mends an earlier loss, or a duplicate, which mends none.
static void settle_surplus(const Table& table, std::vector<RowCounts>& intervals,
                           std::optional<Surplus> surplus, double interval_ms) {
  constexpr std::int64_t kMostRowsLate = 2;
  // It may be more rows late, within both of these.
  constexpr std::int64_t kMostPacketsLate = 1000;
  constexpr double kMostMsLate = 5000;
  const double usual = usual_packets(intervals);  // A silent row may still get late packets.
  std::int64_t duplicates = 0;
  std::vector<RowCounts> unmended;  // Of each row so far.
  bool has_lost = false;
  for (std::size_t row = 0; row < intervals.size(); ++row) {
    std::int64_t& lost = intervals[row].lost;
    if (intervals[row].sent < 0)
      table.refuse("the count restarts; split the file here and give `joined`", row);
    table.check_limit(std::max(intervals[row].sent, -lost), kMaxTracePackets, "packet");
    if (lost < 0 && has_lost && !surplus) {
      table.refuse(
          fmt::format(
              R"(received {} more than were sent. If those make up for earlier losses, )"
              R"(add surplus = "late" (--surplus late). If they may have come twice, add )"
              R"(surplus = "duplicates". If the row had no report, write its packets as lost)",
              counted(-lost, "packet")),
          row);
    }
    for (std::int64_t back = 1, sent = 0; lost < 0 && back <= std::ssize(unmended); ++back) {
      if (back > kMostRowsLate && (sent > kMostPacketsLate || back * interval_ms > kMostMsLate))
        break;
      const std::int64_t packets = std::min(-lost, unmended[row - back].lost);
      lost += packets;
      unmended[row - back].lost -= packets;
      if (surplus == Surplus::kLate) intervals[row - back].lost -= packets;
      if (surplus != Surplus::kLate) duplicates += packets;
      sent += std::max<std::int64_t>(unmended[row - back].sent, 1);
    }
    if (lost > intervals[row].sent ||
        -2.0 * lost > std::max<double>(intervals[row].sent, usual) + 1)
      table.refuse("has more lost or received than were sent", row);
    duplicates -= std::min<std::int64_t>(lost, 0);
    lost = std::max<std::int64_t>(lost, 0);
    has_lost |= unmended.emplace_back(intervals[row]).lost > 0;
  }
  if (duplicates > 0)
    table.note("leaving out " + counted(duplicates, "duplicate") +
               ", which its counts took for late packets");
}

TraceFile read_counts(Table& table, const TraceOptions& options) {
  CountColumns columns;
  std::string described;
  std::vector<std::size_t> steady;  // Losses may fall to nothing at any time.
  for (const auto& [count, name] : names_of_counts(table, options)) {
    columns[count] = table.read_once(name);
    described.insert(0, table.describe(columns[count]) + (described.empty() ? "" : ", "));
    if (count != "lost") steady.push_back(columns[count]);
  }
  table.check_last_line(steady);
  mark_outages(table, options, [&](const Table::Row& row) {
    const RowFate fate = options.totals == true ? RowFate::kArrived : fate_of(table, row, columns);
    return fate == RowFate::kUnsaid && options.empty == EmptyRow::kLost ? RowFate::kLost : fate;
  });
  take_out_empty_counts(table, columns, options);
  if (options.totals != false) refuse_doubtful_totals(table, columns, options);
  std::vector<RowCounts> intervals = counts_in(table, columns);
  const RowCounts last = intervals.back();
  if (options.totals == true) take_differences(table, intervals, options);
  leave_out_sums(table, intervals, options.totals == true);
  std::optional<Surplus> surplus = options.surplus;
  if (columns.contains("lost") && is_vouched_for(table, columns["lost"], options)) {
    surplus = surplus.value_or(Surplus::kDuplicates);
  } else if (columns.contains("lost") && options.totals != true) {
    refuse_minus_one(table, intervals, columns["lost"]);
  }
  const auto arrived =
      each_of<bool>(intervals, [](auto row) { return row.sent > 0 && row.lost <= 0; });
  for (const std::size_t column : table.unread)
    refuse_marks(table, column, arrived, options.format);
  settle_surplus(table, intervals, surplus, options.interval_ms);
  TraceFile trace = replay_of(intervals, table, options);
  trace.column = described;
  if (options.totals == true) trace.join.totals = last;
  return trace;
}

}  // namespace layercast::inline scenario
