#include "core/scenario/tables/summaries.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "core/scenario/tables/median.h"

namespace layercast::inline scenario {
namespace {

constexpr std::size_t kLastRows = 4;

bool is_name(std::string_view cell) {
  return !cell.empty() && cell.find_first_of("0123456789") == cell.npos &&
         !mentions(cell, R"(^(nan|n/a|null|none|\W+)$)");
}

std::map<std::string_view, std::size_t> count_cells(const Table& table, std::size_t column) {
  std::map<std::string_view, std::size_t> counts;
  for (const Table::Row& row : table.rows) ++counts[table.cell(row, column)];
  return counts;
}

std::optional<std::size_t> row_by_its_word(const Table& table, std::size_t column) {
  constexpr auto kSum = R"(^(grand )?(totals?|sum|average|mean)\W*$)";
  constexpr auto kStatistic = R"(^(avg|median|max(imum)?|min(imum)?|st(d)?\.? ?dev)\W*$)";
  auto counts = count_cells(table, column);
  for (std::size_t row = 0; row < table.rows.size(); ++row) {
    const std::string_view cell = table.cell(row, column);
    if (is_name(cell) &&
        (mentions(cell, kSum) || (counts[cell] == 1 && mentions(cell, kStatistic))))
      return row;
  }
  return std::nullopt;
}

// Or the count of rows.
std::size_t first_name(const Table& table, std::size_t column) {
  const auto has_name = [&](const Table::Row& row) { return is_name(table.cell(row, column)); };
  return std::ranges::find_if(table.rows, has_name) - table.rows.begin();
}

// To the digits that it has.
bool is_statistic(const std::string& number, std::vector<double> values) {
  if (values.size() <= kLastRows) return false;
  const auto count = static_cast<double>(values.size());
  const double mean = std::reduce(values.begin(), values.end()) / count;
  double squares = 0;
  for (const double value : values) squares += (value - mean) * (value - mean);
  const auto [least, most] = std::ranges::minmax(values);
  const std::size_t mark = number.find_first_of(".,");
  const double decimals = mark == number.npos ? 0 : static_cast<double>(number.size() - mark - 1);
  const double slack = 0.5 * std::pow(0.1, decimals) + 1e-9;
  return std::ranges::any_of(
      std::array{mean, median(values), least, most, count, squares / count, squares / (count - 1),
                 std::sqrt(squares / count), std::sqrt(squares / (count - 1))},
      [&](double statistic) { return std::abs(statistic - value_of(number)) <= slack; });
}

}  // namespace

std::optional<std::size_t> row_of_a_summary(const Table& table, std::size_t column) {
  if (const auto row = row_by_its_word(table, column)) return row;
  const std::size_t row = first_name(table, column), rows = table.rows.size();
  const bool follows_numbers = row > kLastRows && row < rows && row + kLastRows >= rows &&
                               count_cells(table, column).size() == rows;
  return follows_numbers ? std::optional(row) : std::nullopt;
}

std::optional<std::size_t> summary_of_readings(const Table& table, std::size_t readings) {
  if (const auto row = readings > 0 ? row_by_its_word(table, 0) : std::nullopt) return row;
  table.check_limit(table.unread.size(), kMaxTableColumns, "column");
  const std::size_t rows = table.rows.size(), late = rows - std::min(rows, 2 * kLastRows);
  std::vector<double> values;
  for (std::size_t row = 0; row < rows; ++row) {
    const std::string number = bare_number(table.cell(row, readings));
    const auto labels_a_summary = [&](std::size_t column) {
      const std::string_view cell = table.cell(row, column), above = table.cell(0, column);
      if (!is_name(cell) || count_cells(table, column)[cell] > 1) return false;
      const bool has_its_word = mentions(
          cell, R"(\b(mean|av(era)?ge?|median|min|max|(st)?dev|std|sd\b|var|standard|range|iqr))");
      const bool ends_the_numbers = first_name(table, column) >= std::max(late, kLastRows) &&
                                    count_cells(table, column).size() == rows;
      if (ends_the_numbers && (has_its_word || (is_value(above) && column == 0))) return true;
      return (ends_the_numbers || has_its_word) && is_statistic(number, values);
    };
    if (row >= late && std::ranges::any_of(table.unread, labels_a_summary)) return row;
    if (const double value = value_of(number); std::isfinite(value)) values.push_back(value);
  }
  return std::nullopt;
}

}  // namespace layercast::inline scenario
