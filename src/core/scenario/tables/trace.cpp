// Settles a trace's rows and columns, and reads flags.

#include "core/scenario/tables/left_out.h"

namespace layercast::inline scenario {

static std::size_t read_column(Table& table, const TraceOptions& options, bool has_flags) {
  const bool is_packed = has_flags && mentions(table.cell(0, 0, 2), R"(^[01]{4,}\|[01]{4})");
  const bool is_run = table.headings[0].empty() && (table.rows.size() == 1 || is_packed);
  if (options.column ? options.column == "*" : is_run) {
    if (options.skips) table.refuse("is read as one list, so it has no column of `skips`");
    table.flatten(has_flags && options.empty && options.empty != EmptyRow::kNothing);
    return 0;
  }
  if (options.column) return table.read(*options.column);
  if (table.unread.size() == 1) return table.read(table.name_of(table.unread.front()));
  table.ask("has columns that its format does not read",
            "Add column = \"HEADING\" (--column), or its number, or \"*\" for all cells as a list."
            "\nIf only some rows belong, add where = { HEADING = \"VALUE\" } (--where) too.");
}

// Nothing if its words name both fates or neither, or are a sentence.
static std::optional<bool> says_that_one_is_lost(const std::string& label) {
  const bool bad =
      mentions(label, R"(\b(los[st]|miss(ing|ed)?|drop(ped)?|nack|err(or)?|fail(ed)?)(seq|\b))");
  const bool good =
      mentions(label, R"(\b(received|rcvd|arrived|delivered|decoded|ok|success|ack)\b)");
  if (bad == good || mentions(label, R"(\d|(\S+\s+){3}\S)")) return std::nullopt;
  if (mentions(label, "^(is )?not ")) return good;
  // As in "lost (yes/no)" and "no loss", which mean the opposite of each other.
  if (mentions(label, R"(\b(no[nt]?|without|free)\b)")) return std::nullopt;
  return bad;
}

static TraceFile read_packets(Table& table, const TraceOptions& options) {
  const bool has_flags = options.format != TraceFormat::kReceivedSeq;
  const std::size_t column = read_column(table, options, has_flags);
  const bool one_is_lost = options.format == TraceFormat::kOneIsLost;
  // Only its words tell a list of the lost packets from one of those that arrived.
  const bool is_bare = !has_flags && table.headings.size() == 1 && !table.is_headed();
  std::string label = table.label(column);
  for (std::string_view rest = table.remarks; is_bare && !rest.empty();) {
    label = in_words(take_line(rest).substr(1));
    if (!mentions(label, "seq|packets|pkts")) label.clear();
  }
  if (says_that_one_is_lost(label) == !one_is_lost) {
    table.refuse(
        table.describe(column) + " says the opposite of the format; " +
        (has_flags ? "use the other" : "list what arrived. If that is a title, remove it"));
  }
  if (!has_flags) keep_rows(table, column, "!");
  // Its figure may pass for a flag or a sequence number.
  if (std::ranges::count(table.unread, 0) > 0 && is_word(table.cell(table.rows.back(), 0))) {
    const std::optional<std::size_t> row = row_of_a_summary(table, 0);
    if (row && table.tally(0)[table.cell(*row, 0)] == 1)
      table.refuse("looks like a summary; remove it, or use `where`", row);
  }
  if (!has_flags) return read_sequence(table, column, options);
  TraceFile trace{.column = table.describe(column)};
  std::vector<std::uint8_t>& lost = trace.lost;
  bool is_packed = false, has_lone_flags = false;
  for (std::size_t row = 0; row < table.rows.size(); ++row) {
    const std::string_view cell = table.cell(row, column);
    const std::size_t begin = lost.size();
    if (cell.empty()) {
      if (!options.empty)
        table.refuse("expected only 0 and 1; say what no flag is with " + kEmptyKey, row);
      if (options.empty != EmptyRow::kNothing) lost.push_back(options.empty == EmptyRow::kLost);
    } else if (table.headings.size() == 1 && cell.find_first_not_of("01") == cell.npos) {
      for (const char digit : cell) lost.push_back((digit == '1') == one_is_lost);
      is_packed |= cell.size() > 1;
      has_lone_flags |= cell.size() == 1 && row + 1 < table.rows.size();
      if (is_packed && has_lone_flags)
        table.refuse("expected only 0 and 1, one in each row or packed in all", row);
    } else if (const double flag = value_of(cell); flag == 0 || flag == 1) {
      lost.push_back((flag == 1) == one_is_lost);
    } else {
      table.refuse("expected only 0 and 1, not " + in_quotes(cell), row);
    }
    if (!is_packed) trace.packets.push_back({begin, lost.size()});
  }
  if (lost.empty()) table.refuse("has no flag in " + trace.column);
  mark_outages(table, options, [&](const Table::Row& row) {
    const double flag = value_of(table.cell(row, column));
    if (std::isnan(flag))
      return options.empty == EmptyRow::kLost ? RowFate::kLost : RowFate::kUnsaid;
    return (flag == 1) == one_is_lost ? RowFate::kLost : RowFate::kArrived;
  });
  if (is_packed) trace.packets.clear();  // No row is a packet.
  std::vector<bool> arrived(trace.packets.size());
  for (std::size_t row = 0; row < arrived.size(); ++row) arrived[row] = trace.arrived(row);
  for (const std::size_t other : table.unread) refuse_marks(table, other, arrived, options.format);
  return trace;
}

static TraceFile all_lost(const Table& table, const TraceOptions& options) {
  if (!options.sent) table.refuse("is empty; if all is lost, give `sent`");
  TraceFile trace{std::vector<std::uint8_t>(*options.sent, 1), "empty"};
  trace.has_rows = false;
  trace.counts = {*options.sent, *options.sent};
  if (options.format != TraceFormat::kCounts) trace.intervals = *options.sent;
  trace.join = {.number = options.after.number,
                .beyond = options.after.beyond + *options.sent,
                .presumed_at_start = options.after.presumed_at_start};
  return trace;
}

TraceFile read_trace_table(const TableFile& file, const TraceOptions& options) {
  Table table(file, names_in(options, {"seq", "sent", "lost", "received"}));
  if (table.rows.empty()) return all_lost(table, options);
  std::vector<std::size_t> witnesses = select_rows(table, options);
  if (table.rows.empty() && !options.sent)
    table.refuse(
        "has no row that `where` keeps. If all is lost, give `sent`. Or leave it out of `file`, "
        "where the next file's numbers or `skips` show the gap");
  if (table.rows.empty()) return all_lost(table, options);
  if (options.skips) table.read(*options.skips);
  TraceFile trace = options.format == TraceFormat::kCounts ? read_counts(table, options)
                                                           : read_packets(table, options);
  witnesses.insert(witnesses.end(), table.unread.begin(), table.unread.end());
  if (options.format == TraceFormat::kReceivedSeq && options.column != "*") {
    for (const std::size_t column : witnesses) refuse_marks(table, column, trace.lost);
  }
  if (options.format != TraceFormat::kCounts) replay_by_time(table, options, trace);
  if (options.sent && options.sent != trace.counts.sent)
    table.refuse(fmt::format("has {} packets, but `sent` is {}", trace.counts.sent, *options.sent));
  std::erase(table.unread, trace.join.clock);
  if (!table.unread.empty()) table.note("not reading" + table.survey());
  return trace;
}

}  // namespace layercast::inline scenario
