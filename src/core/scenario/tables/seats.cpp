#include "core/scenario/tables/seats.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <sstream>

#include "core/scenario/tables/cut_off.h"
#include "core/scenario/tables/summaries.h"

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

// By a title, a comment or a column of units. Those may also give other columns' units.
bool is_called_linear(const Table& table) {
  constexpr auto kRemark =
      R"(\b(si?nrs?|cinr|units?|scale|values)\W{1,8}(\w{1,12}\W{1,8}){0,2}lin(ear)?\b|)"
      R"(\blinear (si?nr|cinr|unit|scale|value|ratio|power))";
  std::istringstream remarks(table.remarks);
  for (std::string line; std::getline(remarks, line);) {
    const bool says_db = mentions(line, R"(\bdb\b)") && !mentions(line, R"(\bnot (in )?db\b)");
    if (!says_db && mentions(line, kRemark)) return true;
  }
  return std::ranges::any_of(table.unread, [&](std::size_t column) {
    return mentions(table.label(column), "unit|scale") &&
           mentions(table.cell(0, column), "^(lin(ear)?|ratio)$");
  });
}

// Simulators write ratios, and modems write steps.
void refuse_other_units(const Table& table, std::size_t column) {
  constexpr auto kOther = R"(\b(lin(ear)?|dbm|index|[cd]db)\b|%)";
  constexpr auto kScaled =
      R"(\b(steps|tenths)\b|\D (x|×|\*) ?\d+\b|[a-z]\*\d|[(\[] *(0?[.,]\d+|1/\d+) *db)";
  const std::string label = table.label(column);
  const bool names_db = mentions(label, R"(\bdb\b)");
  if (!mentions(label, kScaled) &&
      (names_db || !(mentions(label, kOther) || is_called_linear(table))))
    return;
  table.refuse(table.describe(column) +
               " is said not to be in plain dB. Convert it, and give its unit as dB");
}

// In a long table, another column says what each row measures.
void refuse_other_quantities(const Table& table, std::size_t column) {
  constexpr auto kSinr = R"(^(\w{1,4}[-_ ])?(si?nr|cinr)([-_ (]+db\)?)?$)";
  if (mentions(table.label(column), "si?nr|cinr")) return;
  table.check_limit(table.unread.size(), kMaxTableColumns, "column");
  for (const std::size_t other : table.unread) {
    const auto is_sinr = [&](const Table::Row& row) {
      const std::string name = lower_case(table.cell(row, other));
      return name.find("nr") != name.npos && mentions(name, kSinr);
    };
    const auto rest = std::ranges::find_if_not(table.rows, is_sinr);
    if (rest == table.rows.end() || std::ranges::none_of(table.rows, is_sinr)) continue;
    table.refuse(table.describe(other) + " names another quantity; keep only the rows of the SINR",
                 rest - table.rows.begin());
  }
}

bool has_no_headings(const Table& table) {
  return std::ranges::all_of(table.headings, &std::string::empty);
}

// A heading may be a setting in dB, or a data frame's number for the column.
void refuse_doubtful_first_seat(const Table& table, std::size_t column) {
  if (!has_no_headings(table) || table.rows.size() < 3) return;
  const auto rest_mentions = [&](const char* pattern) {
    return std::ranges::count_if(std::span(table.rows).subspan(1), [&](const Table::Row& row) {
      return mentions(table.cell(row, column), pattern);
    });
  };
  const std::string_view first = table.cell(0, column);
  if (mentions(first, "db")
          ? rest_mentions("db") > 0
          : first != std::to_string(table.cell(0, 0).empty() ? column - 1 : column) ||
                rest_mentions(R"(^\W*\d+$)") > 0)
    return;
  table.refuse(
      fmt::format("{0} may be a heading, or a seat. Give column = {0}, or put a heading above it",
                  in_quotes(first)),
      0);
}

}  // namespace

SeatMap read_seats_table(const TableFile& file, const std::optional<std::string>& name) {
  std::vector<std::string> names;
  if (name) names.push_back(*name);
  Table table(file, names);
  if (table.rows.empty()) table.refuse("has no seats");
  table.takes_any_number = true;
  const auto is_named = [&](std::size_t at) { return is_same_name(table.cell(0, at), *name); };
  if (name && has_no_headings(table) && !table.find(*name) &&
      std::ranges::any_of(table.unread, is_named) && table.rows.size() > 1)
    table.raise_first_row();
  if (!name && table.unread.size() != 1)
    table.ask("has several columns", "Name the one with the SINR in `column`.");
  const std::size_t column = table.read(name ? *name : table.name_of(table.unread.front()));
  refuse_cut_number(table, {&column, 1});
  refuse_other_units(table, column);
  refuse_other_quantities(table, column);
  refuse_doubtful_first_seat(table, column);
  if (const auto row = summary_of_readings(table, column))
    table.refuse(
        in_quotes(table.cell(*row, 0, column > 0 ? column : kMaxTableColumns)) +
            " looks like a summary, and no seat; delete the row, or put a digit in the seat's name",
        row);

  std::vector<SeatRow> seats;
  std::size_t empty = 0;
  for (std::size_t row = 0; row < table.rows.size(); ++row) {
    if (table.headings.size() == 1) empty += table.rows[row].empty_before;
    if (is_no_reading(table.cell(row, column))) {
      ++empty;
    } else if (!table.repeats_heading_or_unit(row, column)) {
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
