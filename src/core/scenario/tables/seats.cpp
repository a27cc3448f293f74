#include "core/scenario/tables/seats.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "core/scenario/tables/cut_off.h"

namespace layercast::inline scenario {
namespace {

struct SeatRow {
  double sinr_db;
  std::uint32_t line;
};

// What loggers and spreadsheets write where nothing was measured.
bool is_no_reading(std::string_view cell) {
  return !is_value(cell) && mentions(cell, "^(-*|#?n/?a|nan|null|none)$");
}

double sinr_in(const Table& table, std::size_t row, std::size_t column) {
  const std::string_view cell = table.cell(row, column);
  const double sinr_db = value_of(bare_number(cell));
  const bool has_digit = cell.find_first_of("0123456789") != std::string_view::npos;
  if (has_digit && std::abs(sinr_db) <= kMaxSinrDb) return sinr_db;
  table.refuse(fmt::format("{} is no SINR from {} to {} dB: {}; empty the cell if it means none",
                           table.describe(column), to_text(-kMaxSinrDb), to_text(kMaxSinrDb),
                           in_quotes(cell)),
               row);
}

}  // namespace

SeatMap read_seats_table(const TableFile& file, const std::optional<std::string>& name) {
  std::vector<std::string> names;
  if (name) names.push_back(*name);
  Table table(file, names);
  if (table.rows.empty()) table.refuse("has no seats");
  if (!name && table.unread.size() != 1)
    table.ask("has several columns", "Name the one with the SINR in `column`.");
  const std::size_t column = table.read(name ? *name : table.name_of(table.unread.front()));
  refuse_cut_number(table, {&column, 1});
  if (const auto row = column > 0 ? row_of_a_summary(table, 0) : std::nullopt)
    table.refuse(
        in_quotes(table.cell(*row, 0)) + " looks like a summary, and no seat; delete the row", row);

  std::vector<SeatRow> seats;
  std::size_t empty = 0;
  for (std::size_t row = 0; row < table.rows.size(); ++row) {
    if (table.headings.size() == 1) empty += table.rows[row].empty_before;
    if (const std::string_view cell = table.cell(row, column); is_no_reading(cell)) {
      ++empty;
    } else if (is_value(cell) || cell != table.headings[column]) {  // Joined logs repeat it.
      seats.push_back({sinr_in(table, row, column), table.rows[row].line});
    }
  }
  if (seats.empty()) table.refuse("has no seats, since " + table.describe(column) + " is empty");
  table.check_limit(seats.size(), kMaxSeats, "seat");
  std::ranges::stable_sort(seats, std::greater(), &SeatRow::sinr_db);
  if (empty > 0) table.note("left out " + counted(empty, "row") + " with no SINR");

  SeatMap map;
  for (const SeatRow& seat : seats) {
    map.sinr_db.push_back(seat.sinr_db + 0.0);  // The sum turns -0 into 0, as stored settings do.
    map.lines.push_back(seat.line);
  }
  return map;
}

}  // namespace layercast::inline scenario
