#include "core/scenario/tables/trace_columns.h"

#include <algorithm>
#include <utility>

#include "core/scenario/tables/heading.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

constexpr std::string_view kSentWords = "sent tx transmitted";
constexpr std::string_view kLostWords = "lost loss dropped drop drops missing missed timeout";
constexpr std::string_view kReceivedWords = "received recv rcvd rx ok success delivered";
constexpr std::string_view kNumberWords = "seq sequence no nr num number numbers id packets ms";

Columns headed(const Table& table, std::string_view vocabulary) {
  return table.columns_where([&](auto column) { return means(table.heading(column), vocabulary); });
}

bool says_fate(std::string_view heading) {
  return means(heading, kLostWords) || means(heading, kReceivedWords);
}

bool holds_flags(const Table& table, std::size_t column) {
  const auto is_flag = [](std::string_view cell) { return to_flag(cell).has_value(); };
  return 2 * table.count(column, is_flag) > table.rows();
}

bool mostly_rises(const Table& table, std::size_t column) {
  std::optional<std::uint64_t> before;
  const std::size_t rises = table.count(column, [&](std::string_view cell) {
    const std::optional<std::uint64_t> number = to_whole(cell);
    return number && std::exchange(before, number) < number;
  });
  return 3 * rises > 2 * table.rows();
}

// By a word, a blank, a zero or a sign. The first row alone does not count: times start at 0.
bool marks_some_rows(const Table& table, std::size_t column) {
  const auto kind = [](std::string_view cell) -> std::string_view {
    if (cell.find_first_of("123456789") == std::string_view::npos) return cell;
    return cell.starts_with('-') ? "-1" : "1";
  };
  const std::string_view last = kind(table.cell(table.rows() - 1, column));
  const std::size_t others = table.count(column, [&](auto cell) { return kind(cell) != last; });
  return others > (kind(table.cell(0, column)) == last ? 0 : 1);
}

std::size_t named_column(const Table& table, const std::string& name) {
  const Columns found = table.columns_where([&](std::size_t column) {
    if (const auto number = to_number<std::size_t>(name)) return column + 1 == *number;
    const std::string heading = lower_case(table.heading(column));
    if (!heading.starts_with(lower_case(name))) return false;
    return heading.size() == name.size() ||
           (heading[name.size()] == ' ' && is_unit(heading.substr(name.size())));
  });
  if (found.size() == 1) return found.front();
  table.refuse("`column` is " + in_quotes(name) + ", but must name one of " + table.describe());
}

std::size_t only(const Table& table, const Columns& found, const std::string& content) {
  if (found.size() == 1) return found.front();
  table.refuse((found.empty() ? "none of " + table.describe() + " clearly holds "
                              : "each of " + table.describe(found) + " may hold ") +
               content + "; name one with `column`, or --column");
}

Columns sequence_candidates(const Table& table) {
  const auto rises = [&](std::size_t column) { return mostly_rises(table, column); };
  if (table.width() == 1) {
    const bool is_other = means(table.heading(0), kLostWords, kNumberWords) ||
                          means(table.heading(0), "no frame time", "number ms");
    return is_other ? Columns{} : Columns{0};
  }
  if (!table.has_headings()) {
    // A dissector's summary has the number inside a cell, and its first column counts frames.
    const auto sums_up = [&](auto column) { return table.cell(0, column).starts_with("Seq="); };
    return table.rows() > 0 && table.columns_where(sums_up).empty() ? table.columns_where(rises)
                                                                    : Columns{};
  }
  Columns found = table.columns_where([&](std::size_t column) {
    const std::string heading = lower_case(table.heading(column));
    return heading.find("seq") != std::string::npos && !mentions(heading, kLostWords);
  });
  if (found.size() > 1) std::erase_if(found, std::not_fn(rises));
  const bool numbers_packets = means(table.heading(0), "packet pkt", kNumberWords);
  if (found.empty() && numbers_packets && table.columns_where(rises) == Columns{0}) return {0};
  return found;
}

// A few columns of single digits side by side are more likely those of several receivers.
bool is_one_run(const Table& table) {
  constexpr std::size_t kShortestLine = 8;
  if (table.has_headings()) return false;
  for (std::size_t column = 0; column < table.width(); ++column) {
    const std::string_view cell = table.cell(0, column);
    if (!is_packed_flags(cell) && !to_flag(cell)) return table.rows() == 1;
  }
  const bool packed = table.cell(0, 0).size() > 1 && is_packed_flags(table.cell(0, 0));
  return packed || table.width() >= std::min(kShortestLine, table.rows());
}

}  // namespace

std::size_t sequence_column(const Table& table, const ColumnName& name) {
  if (name) return named_column(table, *name);
  const Columns found = sequence_candidates(table);
  if (found.empty() && !headed(table, kSentWords).empty()) {
    table.refuse("has " + table.describe() +
                 "; for a row of each interval, the format is counts, and else give `column`");
  }
  return only(table, found, "the sequence numbers");
}

void refuse_hidden_losses(const Table& table, std::size_t numbers, bool has_gaps) {
  const Columns fates = table.columns_where([&](std::size_t column) {
    const std::string_view heading = table.heading(column);
    if (column == numbers) return false;
    if (!has_gaps) return means(heading, kLostWords) || marks_some_rows(table, column);
    return says_fate(heading) && holds_flags(table, column) && marks_some_rows(table, column);
  });
  if (!fates.empty()) {
    table.refuse(
        "may list lost packets too, by " + table.describe(fates) +
        "; use the format 1-is-lost, 0-is-lost or counts, or give `column` if every row arrived");
  }
  if (!has_gaps && !table.has_headings() && table.width() > 1 && table.cell(0, numbers) == "1") {
    table.refuse(table.describe({numbers}) +
                 " merely counts the rows; name the sequence numbers with `column`");
  }
}

std::optional<std::size_t> flag_column(const Table& table, const ColumnName& name,
                                       bool one_is_lost) {
  std::size_t column = name ? named_column(table, *name) : 0;
  if (!name && table.width() > 1) {
    if (is_one_run(table)) return std::nullopt;
    const Columns flags = table.columns_where([&](auto one) { return holds_flags(table, one); });
    const Columns fates = headed(table, one_is_lost ? kLostWords : kReceivedWords);
    const bool settled = fates.empty() || (flags.size() == 1 && says_fate(table.heading(flags[0])));
    column = only(table, settled ? flags : fates, "a 0 or 1 for each packet");
  }
  if (means(table.heading(column), one_is_lost ? kReceivedWords : kLostWords)) {
    table.refuse(table.describe({column}) + " says the opposite of the format; use " +
                 (one_is_lost ? "0-is-lost" : "1-is-lost"));
  }
  return column;
}

CountColumns count_columns(const Table& table, const ColumnName& name) {
  const Columns sent = headed(table, kSentWords);
  const Columns lost = headed(table, kLostWords);
  const Columns counts = name           ? Columns{named_column(table, *name)}
                         : lost.empty() ? headed(table, kReceivedWords)
                                        : lost;
  const std::string_view heading = counts.size() == 1 ? table.heading(counts.front()) : "";
  if (sent.size() != 1 || mentions(heading, kLostWords) == mentions(heading, kReceivedWords)) {
    table.refuse("has " + table.describe() +
                 ", but counts need one headed sent, and one headed lost or received");
  }
  return {sent.front(), counts.front(), mentions(heading, kLostWords)};
}

bool is_packed_flags(std::string_view cell) {
  return !cell.empty() && std::ranges::all_of(cell, [](char c) { return c == '0' || c == '1'; });
}

}  // namespace layercast::inline scenario
