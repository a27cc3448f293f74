#include "core/scenario/tables/cut_off.h"

#include <algorithm>

namespace layercast::inline scenario {

void refuse_cut_number(const Table& table, std::span<const std::size_t> columns) {
  if (table.rows.size() < 2 || table.rows.back().line != table.open_line) return;
  const std::size_t last = table.rows.size() - 1;
  const std::size_t column = table.rows.back().cells - 1;
  if (std::ranges::count(columns, column) == 0) return;
  const std::string_view cell = table.cell(last, column);
  const std::string_view above = table.cell(last - 1, column);
  const auto fell_too = [&](std::size_t other) {
    return other != column &&
           2 * value_of(table.cell(last, other)) < value_of(table.cell(last - 1, other));
  };
  if (cell == "0" || above.size() <= cell.size() || std::ranges::any_of(columns, fell_too) ||
      2 * value_of(cell) > value_of(above))
    return;
  table.refuse("has no line break, and may have been cut off in " + in_quotes(cell) +
                   ". Remove the line, or if it is whole, end it with a line break",
               last);
}

}  // namespace layercast::inline scenario
