#include "core/scenario/tables/trace_file.h"

#include <algorithm>
#include <utility>

#include "core/base/bytes.h"
#include "core/base/error.h"
#include "core/scenario/limits.h"
#include "core/scenario/tables/trace_columns.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

using Notes = std::vector<std::string>;

// Times, sizes and flags make a trace too, of nearly all loss or nearly no packets.
bool counts_by_ones(std::span<const std::uint8_t> lost, std::size_t rows, bool sent_is_known) {
  constexpr std::size_t kRowsToTell = 20;
  if (rows < kRowsToTell) return true;
  return std::ranges::count(lost, 0) > 2 &&
         (sent_is_known || std::search_n(lost.begin(), lost.end(), 2, 0) != lost.end());
}

TraceFile read_numbers(const Table& table, const TraceOptions& options, Notes& notes) {
  std::vector<Arrival> arrivals;
  if (table.rows() <= 1 && !table.has_headings() && !options.column) {
    table.check_limit(table.width(), kMaxTracePackets, "packet");
    for (std::size_t i = 0; i < table.width(); ++i) arrivals.push_back({table.whole(0, i)});
    return {losses_from(arrivals, options.sent, table, notes), "its only row"};
  }
  const std::size_t column = sequence_column(table, options.column);
  for (std::size_t row = 0; row < table.rows(); ++row) {
    if (!table.cell(row, column).empty()) arrivals.push_back({table.whole(row, column), row});
  }
  TraceFile trace{losses_from(arrivals, options.sent, table, notes), table.describe({column})};
  if (const std::size_t empty = table.rows() - arrivals.size()) {
    notes.push_back(table.file() + ": leaving out " + counted(empty, "row") + " with nothing in " +
                    trace.column + ".");
  }
  if (!counts_by_ones(trace.lost, arrivals.size(), options.sent.count.has_value())) {
    table.refuse(
        trace.column +
        " does not count up by ones, as sequence numbers do; if that is all loss, give `sent`");
  }
  const bool has_gaps = !std::is_sorted(std::ranges::find(trace.lost, 0), trace.lost.end());
  if (!options.column) refuse_hidden_losses(table, column, has_gaps);
  return trace;
}

TraceFile read_flags(const Table& table, const TraceOptions& options, Notes& notes) {
  if (table.rows() == 0) table.refuse("is empty");
  const bool one_is_lost = options.format == TraceFormat::kOneIsLost;
  const std::optional<std::size_t> column = flag_column(table, options.column, one_is_lost);
  TraceFile trace{.column = column ? table.describe({*column}) : "every column, row by row"};
  const auto add = [&](std::size_t row, std::string_view cell) {
    if ((!column || table.width() == 1) && is_packed_flags(cell)) {
      table.check_limit(trace.lost.size() + cell.size(), kMaxTracePackets, "packet");
      for (const char digit : cell) trace.lost.push_back((digit == '1') == one_is_lost);
    } else if (const std::optional<bool> flag = to_flag(cell)) {
      trace.lost.push_back(*flag == one_is_lost);
    } else {
      table.refuse(
          row, "expected only 0 and 1, not " + in_quotes(cell) +
                   (table.width() == 1 ? "; a list of sequence numbers has the format received-seq"
                                       : ""));
    }
  };
  for (std::size_t row = 0; row < table.rows(); ++row) {
    if (column) {
      table.check_width(row);
      add(row, table.cell(row, *column));
    } else {
      for (std::size_t i = 0; i < table.cells_in(row); ++i) add(row, table.cell(row, i));
    }
  }
  if (!column && table.rows() > 1) {
    notes.push_back(
        table.file() +
        ": reading its columns as one trace, row by row. If each is a receiver's, give `column`.");
  }
  trace.intervals = trace.lost.size();
  return trace;
}

TraceFile read_counts(const Table& table, const TraceOptions& options, Notes& notes) {
  const CountColumns columns = count_columns(table, options.column);
  std::vector<std::uint64_t> sent;
  std::uint64_t total = 0;
  for (std::size_t row = 0; row < table.rows(); ++row) {
    sent.push_back(table.whole(row, columns.sent));
    table.check_limit(std::max(sent.back(), total += sent.back()), kMaxTracePackets, "packet");
  }
  if (total == 0) table.refuse("has no packet sent");
  const bool only_rises = std::ranges::adjacent_find(sent, std::greater_equal()) == sent.end();
  if (only_rises && sent.size() > 2 && sent.back() > 2 * sent.front()) {
    table.refuse(table.describe({columns.sent}) +
                 " holds running totals; give each interval's own counts");
  }

  TraceFile trace{{}, table.describe({columns.sent, columns.count}), table.rows()};
  const std::uint64_t mean = total / sent.size();
  for (std::size_t row = 0; row < table.rows(); ++row) {
    const std::uint64_t count = table.whole(row, columns.count);
    if (count > sent[row])
      table.refuse(row, table.describe({columns.count}) + " is more than was sent");
    const std::uint64_t lost = columns.counts_lost ? count : sent[row] - count;
    // The replay has one rate, at which a quiet interval's outage would be far too short.
    const bool quiet = lost > 0 && 2 * sent[row] < mean && row + 1 < table.rows();
    const std::uint64_t scale = quiet ? divide_up(mean, sent[row]) : 1;
    trace.lost.insert(trace.lost.end(), scale * lost, 1);
    trace.lost.insert(trace.lost.end(), scale * (sent[row] - lost), 0);
  }
  if (trace.lost.size() > total) {
    notes.push_back(table.file() +
                    ": rows with under half the mean's packets are scaled up to it, so that their "
                    "outages keep their length.");
  }
  return trace;
}

}  // namespace

TraceFile parse_trace(std::string text, const std::string& file, const TraceOptions& options,
                      Notes& notes) {
  if (text.find("icmp_seq=") != std::string::npos) {
    throw BadInput(file +
                   ": is a log of ping; cut the numbers out with "
                   R"(grep -oP 'bytes from.*icmp_seq=\K\d+')");
  }
  const Table table(std::move(text), file);
  constexpr std::array kReaders{read_numbers, read_flags, read_flags, read_counts};
  TraceFile trace = kReaders[static_cast<std::size_t>(options.format)](table, options, notes);
  const auto& [sent, first] = options.sent;
  if (sent && *sent != trace.lost.size()) {
    table.refuse("has " + counted(trace.lost.size(), "packet") + ", but `sent` is " +
                 std::to_string(*sent));
  }
  if (first && options.format != TraceFormat::kReceivedSeq) {
    table.refuse("has no sequence numbers, so `first` does not apply");
  }
  return trace;
}

}  // namespace layercast::inline scenario
