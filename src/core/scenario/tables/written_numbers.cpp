#include "core/scenario/tables/written_numbers.h"

#include <algorithm>
#include <cmath>
#include <set>

namespace layercast::inline scenario {
namespace {

constexpr std::string_view kDigits = "0123456789";

std::string_view take(std::string_view& text, std::size_t most) {
  const std::string_view front = text.substr(0, most);
  text.remove_prefix(front.size());
  return front;
}

std::vector<double> all_cells_by(const Table& table, std::size_t column, const auto& read) {
  std::vector<double> numbers;
  for (std::size_t row = 0; row < table.rows.size(); ++row) {
    const std::string_view cell = table.cell(row, column);
    // A lost packet may have a mark in place of its time.
    const bool is_mark =
        cell.find_first_of(kDigits) == cell.npos || cell.starts_with('-') || cell == "0";
    numbers.push_back(cell == "0" ? 0 : is_mark ? NAN : read(cell));
    if (!is_mark && std::isnan(numbers.back())) return {};
  }
  return numbers;
}

}  // namespace

std::vector<double> durations_in(const Table& table, std::size_t column) {
  static const std::map<std::string_view, double> seconds_in{
      {"d", 86400}, {"h", 3600},  {"m", 60},    {"min", 60},  {"s", 1},
      {"sec", 1},   {"ms", 1e-3}, {"us", 1e-6}, {"µs", 1e-6}, {"ns", 1e-9}};
  std::set<double> units;
  const std::vector<double> durations =
      all_cells_by(table, column, [&](std::string_view cell) -> double {
        const std::string lower = lower_case(cell);
        std::string_view text = lower;
        if (text.starts_with("pt")) text.remove_prefix(2);
        double seconds = 0;
        while (!text.empty()) {
          const double amount = value_of(take(text, text.find_first_not_of("0123456789.,")));
          const auto unit = seconds_in.find(trimmed(take(text, text.find_first_of(kDigits))));
          if (unit == seconds_in.end()) return NAN;
          units.insert(unit->second);
          seconds += amount * unit->second;
        }
        return seconds;
      });
  return units.size() > 1 ? durations : std::vector<double>();
}

std::vector<double> grouped_numbers_in(const Table& table, std::size_t column) {
  constexpr std::size_t kGroup = 3;
  std::set<std::size_t> separators;
  const std::vector<double> numbers =
      all_cells_by(table, column, [&](std::string_view cell) -> double {
        std::string digits(take(cell, cell.find_first_not_of(kDigits)));
        if (digits.empty() || digits.size() > kGroup || (digits[0] == '0' && !cell.empty()))
          return NAN;
        std::size_t count = 0;
        for (; !cell.empty(); ++count) {
          const std::string_view separator = take(cell, cell.find_first_of(kDigits));
          const std::string_view group = take(cell, cell.find_first_not_of(kDigits));
          if (group.size() != kGroup || separator.find(':') != separator.npos) return NAN;
          digits += group;
        }
        separators.insert(count);
        return value_of(digits);
      });
  return separators.size() > 1 || separators.upper_bound(1) != separators.end()
             ? numbers
             : std::vector<double>();
}

}  // namespace layercast::inline scenario
