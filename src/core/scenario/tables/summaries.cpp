#include <array>

#include "core/scenario/tables/left_out.h"

namespace layercast::inline scenario {
namespace {

constexpr std::size_t kLastRows = 4;

bool is_name(std::string_view cell) {
  return !cell.empty() && cell.find_first_of("0123456789") == cell.npos &&
         !mentions(cell, R"(^(nan|n/a|null|none|\W+)$)");
}

std::optional<std::size_t> row_by_its_word(const Table& table, std::size_t column) {
  constexpr auto kSum = R"(^(grand )?(totals?|sum|average|mean)\W*$)";
  constexpr auto kStatistic = R"(^(avg|median|max(imum)?|min(imum)?|st(d)?\.? ?dev)\W*$)";
  auto counts = table.tally(column);
  for (std::size_t row = 0; row < table.rows.size(); ++row) {
    const std::string_view cell = table.cell(row, column);
    if (is_name(cell) &&
        (mentions(cell, kSum) || (counts[cell] == 1 && mentions(cell, kStatistic))))
      return row;
  }
  return std::nullopt;
}

// The first of the `last` rows to have a name, where all rows above have digits and all differ.
std::optional<std::size_t> name_after_numbers(const Table& table, std::size_t column,
                                              std::size_t last) {
  const auto has_name = [&](const Table::Row& row) { return is_name(table.cell(row, column)); };
  const std::size_t row = std::ranges::find_if(table.rows, has_name) - table.rows.begin(),
                    rows = table.rows.size();
  if (row < kLastRows || row == rows || row + last < rows || table.tally(column).size() < rows)
    return {};
  return row;
}

// To the digits that it has.
bool is_statistic(const std::string& number, std::vector<double> values) {
  if (values.size() <= kLastRows) return false;
  const auto count = static_cast<double>(values.size());
  const double mean = sum_of(values) / count;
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

struct Sum {
  std::vector<double> columns;
  std::size_t rows = 0;

  void add(const Values& row) {
    columns.resize(row.size());
    for (std::size_t at = 0; at < row.size(); ++at) columns[at] += static_cast<double>(row[at]);
    rows += std::ranges::count(row, 0) < std::ssize(row);
  }

  bool is(const Values& row, double slack) const {
    constexpr std::size_t kLeastRows = 3;
    return rows >= kLeastRows && std::ranges::equal(columns, row, [&](double sum, double value) {
             return std::abs(sum - value) <= slack * columns.front();
           });
  }
};

// Marks each row that sums up those before it in this order. Rows that are marked take no part.
void mark_sums(const std::vector<Values>& rows, std::span<const std::size_t> order, double slack,
               const std::vector<std::size_t>& no_sums, std::vector<bool>& is_sum) {
  Sum part, all;
  Sum last_part;  // A sender and a receiver each sum it up.
  for (const std::size_t row : order) {
    if (is_sum[row]) continue;
    const bool may_be_sum = !std::ranges::binary_search(no_sums, row);
    if (may_be_sum && part.is(rows[row], slack)) {
      last_part = std::exchange(part, {});
    } else if (!may_be_sum ||
               (!all.is(rows[row], slack) && (part.rows > 0 || !last_part.is(rows[row], slack)))) {
      part.add(rows[row]);
      all.add(rows[row]);
      continue;
    }
    is_sum[row] = true;
  }
}

}  // namespace

std::optional<std::size_t> row_of_a_summary(const Table& table, std::size_t column) {
  if (const auto row = row_by_its_word(table, column)) return row;
  return name_after_numbers(table, column, kLastRows);
}

std::optional<std::size_t> summary_of_readings(const Table& table, std::size_t readings) {
  if (const auto row = readings > 0 ? row_by_its_word(table, 0) : std::nullopt) return row;
  const std::size_t rows = table.rows.size(), late = rows - std::min(rows, 2 * kLastRows);
  std::vector<double> values;
  for (std::size_t row = 0; row < rows; ++row) {
    const std::string number = bare_number(table.cell(row, readings));
    const auto labels_a_summary = [&](std::size_t column) {
      const std::string_view cell = table.cell(row, column), above = table.cell(0, column);
      if (!is_name(cell) || table.tally(column)[cell] > 1) return false;
      const bool has_its_word = mentions(
          cell, R"(\b(mean|av(era)?ge?|median|min|max|(st)?dev|std|sd\b|var|standard|range|iqr))");
      const bool ends_the_numbers = name_after_numbers(table, column, 2 * kLastRows).has_value();
      if (ends_the_numbers && (has_its_word || (is_value(above) && column == 0))) return true;
      return (ends_the_numbers || has_its_word) && is_statistic(number, values);
    };
    if (row >= late && std::ranges::any_of(table.unread, labels_a_summary)) return row;
    if (const double value = value_of(number); std::isfinite(value)) values.push_back(value);
  }
  return std::nullopt;
}

std::vector<std::size_t> rows_of_sums(const std::vector<Values>& rows, double slack,
                                      const std::vector<std::size_t>& no_sums) {
  std::vector<bool> is_sum(rows.size());
  std::vector<std::size_t> downwards(rows.size());
  std::iota(downwards.begin(), downwards.end(), 0);
  mark_sums(rows, downwards, slack, no_sums, is_sum);
  // A sum on top may have a mean or a grand total at the table's end, or a mean right below it.
  for (const std::size_t other : {rows.size(), rows.size() - 1, std::size_t{1}}) {
    std::vector<std::size_t> upwards(downwards.rbegin(), downwards.rend());
    std::erase(upwards, other);
    mark_sums(rows, upwards, other == 1 ? 0 : slack, no_sums, is_sum);
  }
  mark_sums(rows, downwards, slack, no_sums, is_sum);
  std::erase_if(downwards, [&](std::size_t row) { return !is_sum[row]; });
  return downwards;
}

}  // namespace layercast::inline scenario
