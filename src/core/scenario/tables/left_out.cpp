#include "core/scenario/tables/left_out.h"

#include <set>

namespace layercast::inline scenario {

// A value that begins with "!" keeps the cells that are not it.
static bool keeps(std::string_view wanted, std::string_view cell) {
  const bool is_denied = wanted.starts_with('!');
  return (lower_case(cell) == lower_case(wanted.substr(is_denied))) != is_denied;
}

void keep_rows(Table& table, std::size_t column, std::string_view wanted, bool may_keep_none) {
  std::vector<Table::Row> kept;
  for (const Table::Row& row : table.rows)
    (keeps(wanted, table.cell(row, column)) ? kept : table.left_out).push_back(row);
  if (kept.empty() && !may_keep_none) {
    table.unread = {column};
    table.ask("no row is left by " + table.describe(column), "Check `where`.");
  }
  if (const std::size_t others = table.rows.size() - kept.size())
    table.note("leaving out " + counted(others, "row") + " by " + table.describe(column));
  table.rows = std::move(kept);
}

std::vector<std::size_t> select_rows(Table& table, const TraceOptions& options) {
  std::vector<std::size_t> thinned;
  for (const auto& [name, value] : options.where) {
    const std::size_t column = table.read(name);
    keep_rows(table, column, value, options.may_keep_no_row);
    if (value.starts_with('!') && !is_vouched_for(table, column, options))
      thinned.push_back(column);
  }
  return thinned;
}

std::string why_left_out(const Table& table, const Table::Row& row, const TraceOptions& options) {
  std::string cells;
  for (const auto& [name, value] : options.where) {
    const std::string_view cell = table.cell(row, *table.find(name));
    cells.append(keeps(value, cell) ? "" : cell) += '|';
  }
  return cells;
}

std::vector<std::string> names_in(const TraceOptions& options, std::vector<std::string> names) {
  if (options.column || !options.counts.empty()) names.clear();
  if (options.column) names.push_back(*options.column);
  for (const auto& [count, name] : options.counts) names.push_back(name);
  if (options.skips) names.push_back(*options.skips);
  for (const auto& [name, value] : options.where) names.push_back(name);
  return names;
}

std::string vouching_for(const Table& table, std::size_t column) {
  return fmt::format(R"(where = {{ {} = "!none" }} (--where))", table.key_of(column));
}

bool speaks_of_failure(std::string_view cell) {
  return mentions(
      in_words(cell.substr(0, 100)),
      R"(\b(timed? ?out|no ?(service|signal|reply|report|response|data|link|coverage))"
      R"(|out of \w+|dead|link ?down|offline|outage|unreachable|disconnected|fail\w*)\b)"
      R"(|^(lost|err(or)?)$)");
}

bool is_vouched_for(const Table& table, std::size_t column, const TraceOptions& options) {
  return std::ranges::any_of(options.where, [&](const auto& filter) {
    return lower_case(filter.second) == "!none" && table.find(filter.first) == column;
  });
}

void mark_outages(Table& table, const TraceOptions& options,
                  const std::function<RowFate(const Table::Row&)>& fate_of) {
  for (const auto& [name, wanted] : options.where) {
    const std::optional<std::size_t> column = table.find(name);
    if (!column || table.left_out.empty()) continue;
    std::map<std::string_view, std::set<RowFate>> fates;
    for (const Table::Row& row : table.left_out)
      fates[table.cell(row, *column)].insert(fate_of(row));
    for (const Table::Row& row : table.rows) fates.erase(table.cell(row, *column));
    std::erase_if(fates, [](const auto& entry) {
      const auto& [value, seen] = entry;
      if (seen.contains(RowFate::kArrived) && seen.contains(RowFate::kLost)) return true;
      if (speaks_of_failure(value) || seen.contains(RowFate::kLost)) return false;
      return seen.contains(RowFate::kArrived) || !seen.contains(RowFate::kNothingSent) ||
             mentions(value, "pause|idle|stop|wait|^0$");
    });
    for (Table::Row& row : table.left_out)
      row.is_outage |= fates.contains(table.cell(row, *column));
  }
}

void refuse_outages_left_out(const Table& table, const TraceOptions& options) {
  constexpr std::size_t kFewTurns = 16;
  const auto lost = std::ranges::count(table.left_out, true, &Table::Row::is_outage);
  const auto vouches = [](const auto& filter) { return lower_case(filter.second) == "!none"; };
  if (lost < 2 || options.totals == true || std::ranges::any_of(options.where, vouches)) return;
  // Receivers take turns like clockwork, and losses do not.
  const std::vector<LeftOut> between = left_out_between(table);
  const std::uint32_t others = between[between.size() / 2].rows;
  const std::size_t turns = std::ranges::count(between, others, &LeftOut::rows);
  if (others > 0 && turns >= kFewTurns && 10 * turns >= 9 * table.rows.size()) return;
  table.refuse(fmt::format(
      "`where` leaves out {} in which nothing arrived, such as line {}, and their losses with "
      R"(them. Keep those rows. If they are no part of this walk, add 1 = "!none" to `where`)",
      counted(lost, "row"), std::ranges::find(table.left_out, true, &Table::Row::is_outage)->line));
}

std::vector<LeftOut> left_out_between(const Table& table) {
  std::vector<LeftOut> between(table.rows.size() + 1);
  for (const Table::Row& row : table.left_out) {
    const auto next = std::ranges::upper_bound(table.rows, row.number, {}, &Table::Row::number);
    LeftOut& here = between[next - table.rows.begin()];
    ++here.rows;
    here.of_outages += row.is_outage;
  }
  return between;
}

// Those that follow every row are the file's spacing.
static std::vector<std::uint32_t> empty_rows(const Table& table) {
  auto empty = each_of<std::uint32_t>(table.rows, &Table::Row::empty_before);
  const std::uint32_t spacing =
      empty.size() > 1 ? *std::min_element(empty.begin() + 1, empty.end()) : 0;
  empty.push_back(table.empty_at_end);
  for (std::uint32_t& count : empty) count = (count - std::min(count, spacing)) / (spacing + 1);
  return empty;
}

// People set blocks apart by an empty row or two, and files begin and end with some.
static void refuse_empty_rows(const Table& table, const std::vector<std::uint32_t>& empty,
                              bool are_flags, RowCounts counts) {
  constexpr std::uint32_t kMostBetweenBlocks = 2, kMostAtAnEnd = 8;
  constexpr std::int64_t kNegligible = 20;
  // Such flags need the empty rows to say anything.
  const bool are_all_alike = are_flags && (counts.lost == 0 || counts.lost == counts.sent);
  // Beside other columns, a lost packet would still have a row.
  const bool may_end_in_losses = are_all_alike || (are_flags && table.headings.size() == 1);
  std::set<std::size_t> block_lengths;
  std::int64_t inside = 0;
  for (std::size_t row = 0, began = 0; row < empty.size(); ++row) {
    if (empty[row] == 0) continue;
    const bool is_at_an_end = row == 0 || row + 1 == empty.size();
    if (!is_at_an_end) {
      inside += empty[row];
      block_lengths.insert(row - std::exchange(began, row));
    }
    const bool are_scattered = are_flags && block_lengths.size() > kMostBetweenBlocks &&
                               kNegligible * inside > counts.lost;
    if (is_at_an_end ? may_end_in_losses && empty[row] > kMostAtAnEnd
                     : are_all_alike || are_scattered || empty[row] > kMostBetweenBlocks) {
      table.refuse("has empty rows beside it, which may be lost packets. Say what they are with " +
                       kEmptyKey,
                   std::min(row, table.rows.size() - 1));
    }
  }
}

std::vector<std::uint32_t> settle_empty_rows(const Table& table, const TraceOptions& options,
                                             RowCounts counts) {
  std::vector<std::uint32_t> empty = empty_rows(table);
  if (options.empty && options.empty != EmptyRow::kNothing) return empty;
  // The column of `skips` tells what those between its rows are.
  if (options.skips) std::fill(empty.begin() + 1, empty.end() - 1, 0);
  if (!options.empty)
    refuse_empty_rows(table, empty, options.format != TraceFormat::kCounts, counts);
  return std::vector<std::uint32_t>(empty.size());
}

}  // namespace layercast::inline scenario
