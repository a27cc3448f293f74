// Turns each interval's counts into packets, with its losses as one outage.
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
    if (auto at = table.find(name); at && mentions(table.headings[*at], "%|pct|percent|rate\\b"))
      table.refuse(in_quotes(name) + " is a percentage, and no count of packets");
  }
  if (is_whole && names.size() > 1) return names;
  table.ask("is not headed just sent, lost and received",
            R"(Name two of them: column = { sent = "A", lost = "B" } (--column sent=A,lost=B).)");
}

TraceFile read_counts(Table& table, const TraceOptions& options) {
  TraceFile trace;
  std::map<std::string, std::size_t> columns;
  for (const auto& [count, name] : names_of_counts(table, options)) {
    const std::string column = table.describe(columns[count] = table.read(name));
    trace.column = column + (trace.column.empty() ? "" : ", " + trace.column);
    if (!options.totals && table.rises(columns[count]))
      table.refuse(column + " looks like running totals; add totals = true or false (--totals)");
  }
  const auto counts_in = [&](std::size_t row) {
    const auto count = [&](const char* name) { return table.whole(row, columns[name], true); };
    const auto sent = columns.contains("sent") ? count("sent") : count("received") + count("lost");
    const auto lost = columns.contains("lost") ? count("lost") : sent - count("received");
    if (columns.size() == 3 && sent != lost + count("received"))
      table.refuse("sent is not lost plus received; name the two to trust in `column`", row);
    return std::pair(sent, lost);
  };
  const std::int64_t rows = std::ssize(table.rows);
  // Totals that began long before the file count from its first row.
  auto base = counts_in(0);
  if (options.totals != true || base.first < 3 * counts_in(rows - 1).first / rows) base = {};
  std::int64_t mean = 0, silent = 0;
  for (std::int64_t row = 0; row < rows; ++row) {
    auto [sent, lost] = counts_in(row);
    sent -= base.first;
    lost -= base.second;
    if (options.totals == true) base = counts_in(row);
    const std::int64_t total = std::ssize(trace.lost), slack = total / 50;
    // A sender's and a receiver's summary differ by the packets in flight.
    if (row > 2 && row + 2 >= rows && std::abs(sent - total) < slack &&
        lost <= std::ranges::count(trace.lost, 1) + slack) {
      table.note(fmt::format("leaving out line {}, a sum of the others", table.rows[row].line));
      continue;
    }
    if (isalpha(*table.cell(row, 0).data()) && isdigit(*table.cell((row + 3) % rows, 0).data()))
      table.refuse("has a label and no time; if it is a summary, remove it or use `where`", row);
    // A receiver takes a loss back if the packet was only late.
    for (auto at = total; lost < 0 && at > 0; --at) lost += std::exchange(trace.lost[at - 1], 0);
    if (sent < 0) table.refuse("the count restarts; split the file here and give `joined`", row);
    if (lost < 0 || lost > sent) table.refuse("has more lost or received than were sent", row);
    if (sent > 0) mean = std::max(total / std::max(row, 1L), (total + sent) / (row + 1));
    silent = sent > 0 ? 0 : silent + 1;
    // At the replay's one rate, a quiet row's outage would be too short.
    const std::int64_t scale = 2 * lost > sent ? std::max<std::int64_t>(mean / sent, 1) : 1;
    table.check_limit(total + scale * sent, kMaxTracePackets, "packet");
    trace.lost.resize(total + scale * lost, 1);
    trace.lost.resize(total + scale * sent, 0);
    ++trace.intervals;
  }
  if (silent == rows && !options.sent) table.refuse("has no packet; if all is lost, give `sent`");
  if (silent == 0) return trace;
  const std::size_t due = options.sent.value_or(mean * trace.intervals);
  table.check_limit(due, kMaxTracePackets, "packet");
  trace.lost.resize(std::max(trace.lost.size(), due), 1);
  table.note("its last " + counted(silent, "row") + " sent nothing, which is read as an outage");
  return trace;
}

}  // namespace layercast::inline scenario
