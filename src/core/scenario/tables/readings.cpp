#include "core/scenario/tables/readings.h"

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <chrono>
#include <cmath>

#include "core/scenario/tables/median.h"
#include "core/scenario/tables/time_digits.h"
#include "core/scenario/tables/written_numbers.h"

namespace layercast::inline scenario {
namespace {

constexpr double kDay = 86400;
constexpr std::string_view kDigits = "0123456789";

// The number at the text's start, with a decimal point or comma.
double leading_number(std::string_view text) {
  if (text.starts_with("0x") || text.starts_with("0X")) {
    double value = NAN;
    std::from_chars(text.data() + 2, text.data() + text.size(), value, std::chars_format::hex);
    return value;
  }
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

std::string_view middle_cell(const Table& table, std::size_t column) {
  std::size_t row = table.rows.size() / 2;
  const auto has_reading = [](std::string_view cell) {
    return reading_of(cell.substr(std::min(cell.find_first_of("0123456789.-"), cell.size()))) > 0;
  };
  while (row > 0 && !has_reading(table.cell(row, column))) --row;
  return table.cell(row, column);
}

// The roundest number that is at most a step and a half past the highest.
double round_turn(double highest, double step) {
  double unit = std::pow(10, std::ceil(std::log10(highest + step)));
  while ((std::floor(highest / unit) + 1) * unit > highest + 1.5 * step) unit /= 10;
  return (std::floor(highest / unit) + 1) * unit;
}

// Of a column that falls from its highest value to about 0. The walks of several receivers, one
// after the other, do so too. But they are long, begin at the start, and are no part of a second.
void find_turn(Readings& readings, const std::string& heading) {
  constexpr double kShortestWalk = 128;
  const std::vector<double>& values = readings.of_row;
  std::vector<double> steps;
  double lowest = INFINITY;
  double highest = 0;
  for (std::size_t row = 0; row < values.size(); ++row) {
    lowest = std::fmin(lowest, values[row]);
    highest = std::fmax(highest, values[row]);
    if (row > 0 && values[row] > values[row - 1]) steps.push_back(values[row] - values[row - 1]);
  }
  const double step = median(steps);
  if (steps.empty() || lowest < 0 || lowest > step || highest > 0x1p53) return;
  const double turn = step == 1 ? highest - lowest + 1 : round_turn(highest, step);
  const bool falls = std::ranges::adjacent_find(values, [&](double from, double to) {
                       return to - from + turn < 2 * step;
                     }) != values.end();
  const bool is_fraction = mentions(heading, "(^|[^a-z])[mun]s(ec)?s?$|milli|micro|nano") &&
                           std::fmod(std::round(1e6 * std::log10(turn)), 3e6) == 0;
  const bool may_be_walks =
      turn >= kShortestWalk * step && values.front() < lowest + 2 * step && !is_fraction;
  if (!falls) return;
  readings.turn = may_be_walks ? 0 : turn;
  readings.starts_again = may_be_walks && !std::has_single_bit(static_cast<std::uint64_t>(turn));
}

bool mostly_falls(const Readings& readings) {
  std::size_t falls = 0;
  std::size_t rises = 0;
  for (std::size_t row = 1; row < readings.of_row.size(); ++row) {
    falls += readings.of_row[row] < readings.of_row[row - 1];
    rises += readings.of_row[row] > readings.of_row[row - 1];
  }
  return falls > 4 * rises;
}

// What stands before a time in each row, as in t=12.5, is no part of it.
std::string_view prefix_of(std::string_view sample, bool is_time) {
  const std::string_view prefix = sample.substr(0, sample.find_first_of("0123456789.-"));
  return is_time || prefix.ends_with('=') ? prefix : "";
}

Readings plain_readings(const Table& table, std::size_t column, std::string_view prefix) {
  Readings readings{{}, durations_in(table, column)};
  if (readings.of_row.empty()) {
    readings.parts += static_cast<int>(std::ranges::count(middle_cell(table, column), ':'));
    for (std::size_t row = 0; row < table.rows.size(); ++row) {
      const std::string_view cell = table.cell(row, column);
      readings.of_row.push_back(
          reading_of(cell.substr(cell.starts_with(prefix) ? prefix.size() : 0)));
    }
  }
  if (readings.parts == 1) find_turn(readings, table.headings[column]);
  return readings;
}

// Of seconds that follow a column of minutes, and perhaps one of hours. Otherwise no rows.
Readings time_in_columns(const Table& table, std::size_t column) {
  constexpr std::array kParts{R"(^(s|ss|secs?|seconds?)$)", R"(^(m|mm|mins?|minutes?)$)",
                              R"(^(h|hh|hrs?|hours?)$)"};
  std::size_t parts = 0;
  while (parts < kParts.size() && parts <= column &&
         mentions(table.headings[column - parts], kParts[parts]))
    ++parts;
  Readings readings{{.parts = static_cast<int>(parts)}, {}};
  for (std::size_t row = 0; parts > 1 && row < table.rows.size(); ++row) {
    double seconds = 0;
    for (std::size_t part = column + 1 - parts; part <= column; ++part) {
      const double value = value_of(table.cell(row, part));
      if (value >= 61 || (part < column && value > std::floor(value))) return {};
      seconds = 60 * seconds + value;
    }
    readings.of_row.push_back(seconds);
  }
  return readings;
}

int minutes_begun(const std::vector<double>& times) {
  int minutes = 0;
  for (std::size_t row = 1; row < times.size(); ++row)
    minutes += std::abs(std::floor(times[row] / 60) - std::floor(times[row - 1] / 60)) > 0;
  return minutes;
}

}  // namespace

double reading_of(std::string_view cell) {
  const std::size_t colon = cell.find(':');
  if (colon == cell.npos)
    return leading_number(cell.substr(std::min(cell.find_first_not_of("[(<+ "), cell.size())));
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

bool leads_a_time(const Table& table, std::size_t column) {
  for (std::size_t next = column + 1; next < std::min(column + 3, table.headings.size()); ++next) {
    const Readings time = time_in_columns(table, next);
    if (!time.of_row.empty() && column + time.parts > next) return true;
  }
  return false;
}

void offer_readings(const Table& table, std::size_t column,
                    const std::function<bool(const Readings&)>& take) {
  constexpr std::size_t kDigitsOfADate = 12;
  if (table.rows.empty()) return;
  const bool is_time = is_named_as_time(table, column);
  const std::string_view sample = middle_cell(table, column);
  const bool is_number = std::isfinite(value_of(sample));
  const auto offer = [&](Readings readings) {
    readings.is_backwards = is_time && mostly_falls(readings);
    readings.may_be_minutes =
        readings.parts == 2 || (is_time && mentions(sample, R"(^[012]?\d[0-5]\d$)"));
    return take(readings);
  };
  const auto offer_time = [&](Fraction fraction) {
    if (!may_end_in(fraction, sample)) return false;
    Readings times{{.parts = 3}, times_by_digits(table, column, fraction)};
    if (times.of_row.empty()) return false;
    if (std::ranges::none_of(times.of_row, [](double time) { return time >= 3600; }))
      times.parts = 2;
    // Within one minute, a number is its own time. One that passes for a time through two full
    // minutes would have lost just the numbers from 60 to 99, twice.
    const int least = !is_number ? 0 : is_time || sample.size() >= kDigitsOfADate ? 1 : 2;
    return minutes_begun(times.of_row) >= least && offer(std::move(times));
  };
  const auto offer_plain = [&] {
    return offer(plain_readings(table, column, prefix_of(sample, is_time)));
  };
  if (Readings time = time_in_columns(table, column); !time.of_row.empty()) {
    offer(std::move(time));
    return;
  }
  if (Readings grouped{{}, grouped_numbers_in(table, column)};
      !grouped.of_row.empty() && offer(std::move(grouped)))
    return;
  const bool is_packed = mentions(sample, R"(^\d{5})");
  if (!is_packed && offer_plain()) return;
  if (std::ranges::any_of(kFractions, offer_time)) return;
  if (is_packed) offer_plain();
}

}  // namespace layercast::inline scenario
