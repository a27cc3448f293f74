#include "core/scenario/tables/trace_file.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "core/base/bytes.h"
#include "core/base/error.h"
#include "core/scenario/limits.h"
#include "core/scenario/tables/heading.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

constexpr std::string_view kSentWords = "sent tx transmitted";

void check_length(const Table& table, std::uint64_t packets) {
  if (packets > kMaxTracePackets)
    table.refuse("passes the limit of " + counted(kMaxTracePackets, "packet"));
}

Columns headed(const Table& table, std::string_view vocabulary) {
  return table.columns_where(
      [&](std::size_t column) { return means(table.heading(column), vocabulary); });
}

bool says_fate(std::string_view heading) {
  return means(heading, kLostWords) || means(heading, kReceivedWords);
}

bool holds_flags(const Table& table, std::size_t column) {
  return 2 * table.count(column, [](std::string_view cell) { return to_flag(cell).has_value(); }) >
         table.rows();
}

bool mostly_rises(const Table& table, std::size_t column) {
  std::optional<std::uint64_t> before;
  const std::size_t rises = table.count(column, [&](std::string_view cell) {
    const std::optional<std::uint64_t> number = to_whole(cell);
    return number && std::exchange(before, number) < number;
  });
  return 3 * rises > 2 * table.rows();
}

// The column that `column` names, or else the only one of those that `find` gives.
std::size_t choose(const Table& table, const TraceOptions& options, const std::string& content,
                   const auto& find) {
  const std::string name = lower_case(options.column.value_or(""));
  const auto is_named = [&](std::size_t column) {
    if (const auto number = to_number<std::size_t>(name)) return column + 1 == *number;
    const std::string heading = lower_case(table.heading(column));
    return heading == name ||
           (heading.starts_with(name + " ") && is_unit(heading.substr(name.size())));
  };
  const Columns found = options.column ? table.columns_where(is_named) : find();
  if (found.size() == 1) return found.front();
  const std::string all = table.describe(table.columns_where([](auto) { return true; }));
  if (options.column)
    table.refuse("`column` is " + in_quotes(*options.column) + ", but must name one of " + all);
  if (options.format != TraceFormat::kCounts && !headed(table, kSentWords).empty()) {
    table.refuse("has " + all +
                 "; for a row of each interval, the format is counts, and else give `column`");
  }
  table.refuse((found.empty() ? "none of " + all + " clearly holds "
                              : "each of " + table.describe(found) + " may hold ") +
               content + "; name one with `column`, or --column");
}

Columns sequence_columns(const Table& table) {
  // In a dissector's summary lines the numbers are inside a cell, and the first column counts
  // frames.
  const auto is_summary = [&](std::size_t column) {
    return table.cell(0, column).find("Seq=") != std::string::npos;
  };
  if (!table.has_headings() && table.rows() > 0 && !table.columns_where(is_summary).empty())
    return {};
  Columns found = table.columns_where([&](std::size_t column) {
    const std::string_view heading = table.heading(column);
    if (mentions(heading, kLostWords)) return false;
    if (table.width() == 1) return !means(heading, "no") && !mentions(heading, "frame time");
    return !table.has_headings() || lower_case(heading).find("seq") != std::string::npos;
  });
  if (found.empty() && means(table.heading(0), "packet pkt", "no nr num number id")) {
    found = table.columns_where([&](std::size_t column) { return mostly_rises(table, column); });
    return found == Columns{0} ? found : Columns{};
  }
  if (found.size() > 1)
    std::erase_if(found, [&](std::size_t column) { return !mostly_rises(table, column); });
  return found;
}

// Whether the column marks some rows out: by a word, a blank, a zero or a sign. Times may start at
// 0.
bool marks_rows(const Table& table, std::size_t column) {
  const auto kind = [](std::string_view cell) -> std::string_view {
    if (cell.find_first_of("123456789") == std::string_view::npos) return cell;
    return cell.starts_with('-') ? "-1" : "1";
  };
  const std::string_view last = kind(table.cell(table.rows() - 1, column));
  const std::size_t others =
      table.count(column, [&](std::string_view cell) { return kind(cell) != last; });
  return others > (kind(table.cell(0, column)) == last ? 0 : 1);
}

// Numbers without a gap may count the rows, or all packets sent with their fates beside them.
void refuse_hidden_losses(const Table& table, std::size_t numbers, bool has_gaps) {
  const Columns fates = table.columns_where([&](std::size_t column) {
    const bool suspect =
        !has_gaps || (says_fate(table.heading(column)) && holds_flags(table, column));
    return column != numbers && suspect && marks_rows(table, column);
  });
  if (!fates.empty() || (!has_gaps && !headed(table, kLostWords).empty())) {
    table.refuse(
        "may list lost packets too, by " +
        table.describe(fates.empty() ? headed(table, kLostWords) : fates) +
        "; use the format 1-is-lost, 0-is-lost or counts, or give `column` if every row arrived");
  }
  if (!has_gaps && !table.has_headings() && table.width() > 1 && table.cell(0, numbers) == "1") {
    table.refuse(table.describe({numbers}) +
                 " merely counts the rows; name the sequence numbers with `column`");
  }
}

TraceFile read_numbers(const Table& table, const TraceOptions& options,
                       std::vector<std::string>& notes) {
  std::vector<Arrival> arrivals;
  if (table.rows() <= 1 && !table.has_headings() && !options.column) {
    check_length(table, table.width());
    for (std::size_t column = 0; column < table.width(); ++column)
      arrivals.push_back({table.whole(0, column)});
    return {losses_from(arrivals, options.sent, table, notes), 0, "its only row"};
  }
  const std::size_t column =
      choose(table, options, "the sequence numbers", [&] { return sequence_columns(table); });
  for (std::size_t row = 0; row < table.rows(); ++row) {
    if (!table.cell(row, column).empty()) arrivals.push_back({table.whole(row, column), row});
  }
  if (arrivals.size() < table.rows()) {
    notes.push_back(table.file() + ": leaving out " +
                    counted(table.rows() - arrivals.size(), "row") + " with nothing in " +
                    table.describe({column}) + ".");
  }
  TraceFile trace{losses_from(arrivals, options.sent, table, notes), 0, table.describe({column})};
  constexpr std::size_t kRowsToTell = 20;
  const auto both_arrived = [](std::uint8_t one, std::uint8_t next) { return one + next == 0; };
  const auto arrived = static_cast<std::size_t>(std::ranges::count(trace.lost, 0));
  if (arrivals.size() >= kRowsToTell &&
      (arrived <= 2 ||
       (!options.sent.count &&
        std::ranges::adjacent_find(trace.lost, both_arrived) == trace.lost.end()))) {
    table.refuse(
        trace.column +
        " does not count up by ones, as sequence numbers do; if that is all loss, give `sent`");
  }
  const auto first_gap = std::is_sorted_until(std::ranges::find(trace.lost, 0), trace.lost.end());
  if (!options.column) refuse_hidden_losses(table, column, first_gap != trace.lost.end());
  return trace;
}

bool is_digits(std::string_view cell) {
  return cell.find_first_not_of("01") == std::string_view::npos;
}

// Whether the file is one run of flags, broken into lines. A few columns side by side are more
// likely those of several receivers.
bool is_one_run(const Table& table) {
  constexpr std::size_t kShortestLine = 8;
  if (table.width() <= 1) return true;
  if (table.has_headings()) return false;
  for (std::size_t column = 0; column < table.width(); ++column) {
    if (!is_digits(table.cell(0, column)) && !to_flag(table.cell(0, column)))
      return table.rows() == 1;
  }
  const bool packed = table.cell(0, 0).size() > 1 && is_digits(table.cell(0, 0));
  return packed || table.width() >= std::min(kShortestLine, table.rows());
}

TraceFile read_flags(const Table& table, const TraceOptions& options,
                     std::vector<std::string>& notes) {
  if (table.rows() == 0) table.refuse("is empty");
  const bool lost_flag = options.format == TraceFormat::kOneIsLost;
  const bool one_run = is_one_run(table) && (!options.column || table.width() == 1);
  const auto find = [&] {
    const Columns flags =
        table.columns_where([&](std::size_t column) { return holds_flags(table, column); });
    const Columns named = headed(table, lost_flag ? kLostWords : kReceivedWords);
    const bool named_otherwise = flags.size() == 1 && says_fate(table.heading(flags.front()));
    return named.empty() || named_otherwise ? flags : named;
  };
  const std::size_t first =
      one_run && !options.column ? 0 : choose(table, options, "a 0 or 1 for each packet", find);
  if (one_run && table.width() > 1 && table.rows() > 1) {
    notes.push_back(
        table.file() +
        ": reading its columns as one trace, row by row. If each is a receiver's, give `column`.");
  }
  if (means(table.heading(first), lost_flag ? kReceivedWords : kLostWords)) {
    table.refuse(table.describe({first}) + " says the opposite of the format; use " +
                 (lost_flag ? "0-is-lost" : "1-is-lost"));
  }

  TraceFile trace{.column = one_run && table.width() > 1 ? "every column, row by row"
                                                         : table.describe({first})};
  for (std::size_t row = 0; row < table.rows(); ++row) {
    if (!one_run) table.check_width(row);
    for (std::size_t column = first; column < (one_run ? table.cells_in(row) : first + 1);
         ++column) {
      const std::string_view cell = table.cell(row, column);
      if (one_run && !cell.empty() && is_digits(cell)) {
        check_length(table, trace.lost.size() + cell.size());
        for (const char digit : cell) trace.lost.push_back((digit == '1') == lost_flag);
      } else if (const std::optional<bool> flag = to_flag(cell)) {
        trace.lost.push_back(*flag == lost_flag);
      } else {
        table.refuse(row, "expected only 0 and 1, not " + in_quotes(cell) +
                              (table.width() == 1
                                   ? "; a list of sequence numbers has the format received-seq"
                                   : ""));
      }
    }
  }
  return trace;
}

TraceFile read_counts(const Table& table, const TraceOptions& options,
                      std::vector<std::string>& notes) {
  const Columns sent = headed(table, kSentWords);
  if (sent.size() != 1)
    table.refuse("counts need one column headed sent, and one headed lost or received");
  const std::size_t column = choose(table, options, "the count of packets lost or received", [&] {
    const Columns lost = headed(table, kLostWords);
    return lost.empty() ? headed(table, kReceivedWords) : lost;
  });
  const bool counts_lost = mentions(table.heading(column), kLostWords);
  if (counts_lost == mentions(table.heading(column), kReceivedWords)) {
    table.refuse(table.describe({column}) + " must be headed lost or received");
  }
  std::vector<std::uint64_t> packets;
  for (std::size_t row = 0; row < table.rows(); ++row) {
    packets.push_back(
        std::min<std::uint64_t>(table.whole(row, sent.front()), kMaxTracePackets + 1));
  }
  const std::uint64_t total = std::reduce(packets.begin(), packets.end());
  if (total == 0) table.refuse("has no packet sent");
  check_length(table, total);
  if (packets.size() > 2 &&
      std::ranges::adjacent_find(packets, std::greater_equal()) == packets.end() &&
      packets.back() > 2 * packets.front()) {
    table.refuse(table.describe(sent) + " holds running totals; give each interval's own counts");
  }

  TraceFile trace{{}, table.rows(), table.describe({sent.front(), column})};
  const std::uint64_t mean = total / packets.size();
  for (std::size_t row = 0; row < table.rows(); ++row) {
    const std::uint64_t count = table.whole(row, column);
    if (count > packets[row])
      table.refuse(row, table.describe({column}) + " is more than was sent");
    const std::uint64_t lost = counts_lost ? count : packets[row] - count;
    // The replay has one rate, at which a quiet interval's outage would be far too short.
    const bool quiet = lost > 0 && 2 * packets[row] < mean && row + 1 < table.rows();
    const std::uint64_t repeats = quiet ? divide_up(mean, packets[row]) : 1;
    trace.lost.insert(trace.lost.end(), repeats * lost, 1);
    trace.lost.insert(trace.lost.end(), repeats * (packets[row] - lost), 0);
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
                      std::vector<std::string>& notes) {
  if (text.find("icmp_seq=") != std::string::npos) {
    throw BadInput(
        file +
        R"(: is a log of ping; cut the numbers out with grep -oP 'bytes from.*icmp_seq=\K\d+')");
  }
  const Table table(std::move(text), file);
  const bool numbered = options.format == TraceFormat::kReceivedSeq;
  TraceFile trace = numbered                                 ? read_numbers(table, options, notes)
                    : options.format == TraceFormat::kCounts ? read_counts(table, options, notes)
                                                             : read_flags(table, options, notes);
  if (options.sent.count.value_or(trace.lost.size()) != trace.lost.size()) {
    table.refuse("has " + counted(trace.lost.size(), "packet") + ", but `sent` is " +
                 std::to_string(options.sent.count.value_or(0)));
  }
  if (options.sent.first && !numbered)
    table.refuse("has no sequence numbers, so `first` does not apply");
  if (trace.intervals == 0) trace.intervals = trace.lost.size();
  return trace;
}

}  // namespace layercast::inline scenario
