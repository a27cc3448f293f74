#include "core/scenario/tables/left_out.h"

#include <algorithm>
#include <set>

namespace layercast::inline scenario {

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

}  // namespace layercast::inline scenario
