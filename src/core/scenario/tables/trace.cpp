// Settles a trace's rows and columns, and reads flags.
#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {

// A value that begins with "!" keeps the rows without it.
static void keep_rows(Table& table, std::size_t column, const std::string& value) {
  const bool wanted = !value.starts_with('!');
  const std::string word = lower_case(value.substr(wanted ? 0 : 1));
  std::vector<Table::Row> kept;
  for (std::size_t row = 0; row < table.rows.size(); ++row) {
    if ((lower_case(table.cell(row, column)) == word) == wanted) kept.push_back(table.rows[row]);
  }
  if (kept.empty()) table.unread = {column};
  if (kept.empty()) table.ask("no row is left by " + table.describe(column), "Check `where`.");
  if (const std::size_t others = table.rows.size() - kept.size())
    table.note("leaving out " + counted(others, "row") + " by " + table.describe(column));
  table.rows = std::move(kept);
}

static std::size_t read_column(Table& table, const TraceOptions& options, bool has_flags) {
  const bool is_packed = has_flags && mentions(table.cell(0, 0, 2), R"(^[01]{4,}\|[01]{4})");
  const bool is_run = table.headings[0].empty() && (table.rows.size() == 1 || is_packed);
  if (options.column ? options.column == "*" : is_run) {
    for (const auto [begin, cells, line] : std::exchange(table.rows, {})) {
      table.check_limit(table.rows.size() + cells, kMaxTracePackets, "packet");
      for (std::uint32_t i = 0; i < cells; ++i) table.rows.push_back({begin + i, 1, line});
    }
    table.headings = {""};
    table.unread.clear();
    return 0;
  }
  if (options.column) return table.read(*options.column);
  if (table.unread.size() == 1) return table.read(std::to_string(table.unread.front() + 1));
  table.ask("has columns that its format does not read",
            "Add column = \"HEADING\" (--column), or its number, or \"*\" for all cells as a list."
            "\nIf only some rows belong, add where = { HEADING = \"VALUE\" } (--where) too.");
}

static TraceFile read_packets(Table& table, const TraceOptions& options) {
  const bool has_flags = options.format != TraceFormat::kReceivedSeq;
  const std::size_t column = read_column(table, options, has_flags);
  if (!has_flags) keep_rows(table, column, "!");
  if (!has_flags) return read_sequence(table, column, options);
  const bool one_is_lost = options.format == TraceFormat::kOneIsLost;
  if (table.find(one_is_lost ? "received" : "lost") == column)
    table.refuse(table.describe(column) + " says the opposite of the format; use the other");
  std::vector<std::uint8_t> lost;
  for (std::size_t row = 0; row < table.rows.size(); ++row) {
    const std::string_view cell = table.cell(row, column);
    if (table.headings.size() == 1 && cell.find_first_not_of("01") == cell.npos) {
      for (const char digit : cell) lost.push_back((digit == '1') == one_is_lost);
    } else if (const double flag = value_of(cell); flag == 0 || flag == 1) {
      lost.push_back((flag == 1) == one_is_lost);
    } else {
      table.refuse("expected only 0 and 1, not " + in_quotes(cell), row);
    }
  }
  return {lost, table.describe(column)};
}

TraceFile read_trace_table(Table table, const TraceOptions& options) {
  if (table.rows.empty() && !options.sent) table.refuse("is empty; if all is lost, give `sent`");
  if (table.rows.empty()) return {std::vector<std::uint8_t>(*options.sent, 1), "empty"};
  for (const auto& [name, value] : options.where) keep_rows(table, table.read(name), value);
  TraceFile trace = options.format == TraceFormat::kCounts ? read_counts(table, options)
                                                           : read_packets(table, options);
  if (options.sent && options.sent != trace.lost.size())
    table.refuse(fmt::format("has {} packets, but `sent` is {}", trace.lost.size(), *options.sent));
  if (!table.unread.empty()) table.note("not reading" + table.survey());
  return trace;
}

}  // namespace layercast::inline scenario
