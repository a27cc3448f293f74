#include "core/scenario/tables/readings.h"

#include <algorithm>
#include <bit>
#include <charconv>
#include <chrono>
#include <cmath>

namespace layercast::inline scenario {
namespace {

constexpr double kDay = 86400;
constexpr std::string_view kDigits = "0123456789";

// The number at the text's start, with a decimal point or comma.
double leading_number(std::string_view text) {
  std::string number(text.substr(0, text.find_first_not_of("0123456789.,eE+-")));
  std::ranges::replace(number, ',', '.');
  double value = NAN;
  std::from_chars(number.data(), number.data() + number.size(), value);
  return value;
}

// Of YYYY-MM-DD. The day of any other date is left to the rule for midnight.
double days_in(std::string_view date) {
  if (date.size() < 10 || date[4] != '-' || date[7] != '-') return 0;
  const auto part = [&](std::size_t at, std::size_t size) {
    return to_number<unsigned>(date.substr(at, size)).value_or(1);
  };
  const std::chrono::year_month_day day{std::chrono::year(static_cast<int>(part(0, 4))),
                                        std::chrono::month(part(5, 2)),
                                        std::chrono::day(part(8, 2))};
  return day.ok() ? std::chrono::sys_days(day).time_since_epoch().count() : 0;
}

// Of HHMMSS, also after YYYYMMDD or before a fraction. NaN for other text.
double packed_time(std::string_view cell) {
  double days = 0;
  if (std::min(cell.find_first_of(".,"), cell.size()) >= 14) {
    days =
        days_in(fmt::format("{}-{}-{}", cell.substr(0, 4), cell.substr(4, 2), cell.substr(6, 2)));
    if (days <= 0) return NAN;
    cell.remove_prefix(kDigits.find(cell[8]) == cell.npos ? 9 : 8);
  }
  const std::size_t digits = std::min(cell.find_first_not_of(kDigits), cell.size());
  if (digits != 5 && digits != 6) return NAN;
  const double hours = leading_number(cell.substr(0, digits - 4));
  const double minutes = leading_number(cell.substr(digits - 4, 2));
  const double seconds = leading_number(cell.substr(digits - 2));
  if (hours >= 24 || minutes >= 60 || seconds >= 60) return NAN;
  return kDay * days + 3600 * hours + 60 * minutes + seconds;
}

// Nothing unless every cell is such a time. A plain count that passes for it through two full
// minutes would have lost just the numbers from 60 to 99, twice.
std::vector<double> packed_times(const Table& table, std::size_t column) {
  std::vector<double> times;
  int minutes = 0;
  for (std::size_t row = 0; row < table.rows.size(); ++row) {
    const std::string_view cell = table.cell(row, column);
    times.push_back(packed_time(cell));
    if (std::isnan(times.back()) && !cell.empty()) return {};
    minutes += row > 0 && std::floor(times[row] / 60) > std::floor(times[row - 1] / 60);
  }
  const bool is_sure = minutes >= 2 || times.front() > kDay || is_named_as_time(table, column);
  return is_sure ? times : std::vector<double>();
}

std::string_view middle_cell(const Table& table, std::size_t column) {
  std::size_t row = table.rows.size() / 2;
  while (row > 0 && !(reading_of(table.cell(row, column)) > 0)) --row;
  return table.cell(row, column);
}

}  // namespace

double reading_of(std::string_view cell) {
  const std::size_t colon = cell.find(':');
  if (colon == cell.npos) return leading_number(cell);
  const std::size_t begin = cell.substr(0, colon).find_last_not_of(kDigits) + 1;
  double seconds = leading_number(cell.substr(begin));
  for (std::size_t at = colon; at < cell.size() && cell[at] == ':';) {
    seconds = 60 * seconds + leading_number(cell.substr(at + 1));
    at = cell.find_first_not_of(kDigits, at + 1);
  }
  return kDay * days_in(cell.substr(0, begin)) + seconds;
}

bool is_named_as_time(const Table& table, std::size_t column) {
  return middle_cell(table, column).find(':') != std::string_view::npos ||
         mentions(table.headings[column],
                  "time|stamp|epoch|clock|utc|elapsed|^(t|ts|secs?|seconds?)$");
}

double Readings::step(double from, double to) const {
  constexpr double kNearTheEnd = 1.0 / 16;
  const double plain = to - from;
  if (plain >= 0 || from < 0 || from > 0x1p53) return plain;
  if (colons > 1) {
    const double wrapped = plain + std::ceil(-plain / (kDay / 2)) * kDay / 2;
    return wrapped < kNearTheEnd * kDay ? wrapped : plain;
  }
  // With one colon, it has the minutes of a day or the seconds of an hour.
  const double turn = from < kDay / 60 ? kDay / 60 : 3600;
  const double width =
      colons == 1 ? turn : static_cast<double>(std::bit_ceil(static_cast<std::uint64_t>(from) + 1));
  const double wrapped = plain + width;
  return width >= 256 && wrapped > 0 && wrapped < kNearTheEnd * width ? wrapped : plain;
}

Readings readings_of(const Table& table, std::size_t column) {
  if (table.rows.empty()) return {};
  Readings readings{packed_times(table, column), 2};
  if (!readings.of_row.empty()) return readings;
  readings.colons = static_cast<int>(std::ranges::count(middle_cell(table, column), ':'));
  for (std::size_t row = 0; row < table.rows.size(); ++row)
    readings.of_row.push_back(reading_of(table.cell(row, column)));
  return readings;
}

}  // namespace layercast::inline scenario
