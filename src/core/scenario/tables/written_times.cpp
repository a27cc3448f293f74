#include "core/scenario/tables/written_times.h"

#include <bit>
#include <chrono>
#include <set>

#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {
namespace {

constexpr std::string_view kDigits = "0123456789";
constexpr double kHour = 3600, kDay = 86400;
constexpr std::size_t kNone = std::string_view::npos;

// In the order in which they prevail in a column. Two parts are mm:ss or hh:mm.
enum class Spelling { kNumber, kTwoParts, kSeconds };

struct CellTime {
  double value = NAN;
  Spelling spelling = Spelling::kNumber;
  double frame = 0;  // Of a timecode.
};

std::string_view take(std::string_view& text, std::size_t most) {
  const std::string_view front = text.substr(0, most);
  text.remove_prefix(front.size());
  return front;
}

std::string_view take_digits(std::string_view& text) {
  return take(text, text.find_first_not_of(kDigits));
}

std::string_view take_last_digits(std::string_view& text, std::size_t most = kNone) {
  text = text.substr(0, text.find_last_of(kDigits) + 1);
  const std::size_t run = text.size() - (text.find_last_not_of(kDigits) + 1);
  const std::string_view digits = text.substr(text.size() - std::min(run, most));
  text.remove_suffix(digits.size());
  return digits;
}

// With a decimal point or comma.
double take_number(std::string_view& text) {
  std::string number(text.substr(0, text.find_first_not_of("0123456789.,eE+-")));
  std::ranges::replace(number, ',', '.');
  double value = NAN;
  take(text,
       std::from_chars(number.data(), number.data() + number.size(), value).ptr - number.data());
  return value;
}

bool has_digits(std::string_view text) { return text.find_first_of(kDigits) != kNone; }
double whole_of(std::string_view digits) { return to_number<double>(digits).value_or(0); }
double fraction_of(std::string_view digits) {
  return whole_of(digits) / std::pow(10, digits.size());
}

// Of a date that begins with its year. Any other is left to the rule for midnight.
double seconds_to_date(std::string_view date) {
  take(date, date.find_first_of(kDigits));
  if (date.size() < 10 || has_digits(date.substr(4, 1)) || date[4] != date[7]) return 0;
  const auto part = [&](std::size_t at, std::size_t size) {
    return to_number<std::uint16_t>(date.substr(at, size)).value_or(0);
  };
  const auto day = std::chrono::year(part(0, 4)) / part(5, 2) / part(8, 2);
  return day.ok() ? kDay * std::chrono::sys_days(day).time_since_epoch().count() : 0;
}

// From the last digits, as far as the text has them. NaN if a part is too large.
double hhmmss_in(std::string_view text) {
  double seconds = 0, unit = 1;
  for (const double limit : {60, 60, 24}) {
    const double part = whole_of(take_last_digits(text, 2));
    if (part >= limit) return NAN;
    seconds += part * unit;
    unit *= limit;
  }
  return seconds;
}

std::string_view without_zone(std::string_view cell) {
  const std::size_t sign = cell.find_last_of("+-");
  if (sign == kNone || sign < 6 || (!has_digits(cell.substr(sign - 1, 1)) && cell[sign - 1] != ' '))
    return cell;
  const std::size_t length = cell.size() - sign - 1;
  const bool is_zone = cell[sign] == '+' || length == 4 || (length == 5 && cell[sign + 3] == ':');
  return is_zone && cell.find_first_of(".,", sign) == kNone ? cell.substr(0, sign) : cell;
}

// 14:10, 2:10:07.25 PM, 14:10:07:980 or 14:10:07:24, after any date. A bar parts three columns.
std::optional<CellTime> with_colons(std::string_view cell) {
  const std::size_t colon = cell.find_first_of(":|", cell.find_first_of(kDigits));
  if (colon == kNone) return std::nullopt;
  std::size_t begin = cell.substr(0, colon).find_last_not_of(kDigits) + 1;
  if (colon - begin == 4 && std::ranges::count(cell, ':') == 3) begin = colon + 1;  // A year.
  std::string_view text = cell.substr(begin);
  const auto goes_on = [&](std::string_view marks) {
    return text.find_first_of(marks) == 0 && has_digits(text.substr(1, 1)) &&
           !take(text, 1).empty();
  };
  double first = take_number(text);
  const std::string rest = lower_case(text);
  if (rest.find("am") != kNone) first = std::fmod(first, 12);
  if (rest.find("pm") != kNone) first = std::fmod(first, 12) + 12;
  if (!goes_on(":|")) return std::nullopt;
  const double two_parts = 60 * first + take_number(text);
  if (!goes_on(":|")) return CellTime{two_parts, Spelling::kTwoParts};
  CellTime time{seconds_to_date(cell.substr(0, begin)) + 60 * two_parts + take_number(text),
                Spelling::kSeconds};
  const std::string_view more = goes_on(":;") ? take_digits(text) : "";
  if (more.size() == 2) time.frame = whole_of(more);
  if (more.size() != 2) time.value += fraction_of(more);
  return time;
}

// 980ms, 0,02 s or 1m59.02s.
std::optional<CellTime> with_units(std::string_view cell) {
  static const std::map<std::string, double> seconds_in{
      {"d", kDay}, {"h", kHour}, {"m", 60},    {"min", 60},  {"s", 1},
      {"sec", 1},  {"ms", 1e-3}, {"us", 1e-6}, {"µs", 1e-6}, {"ns", 1e-9}};
  double seconds = 0;
  while (!cell.empty()) {
    const double amount = take_number(cell);
    const auto unit = seconds_in.find(lower_case(trimmed(take(cell, cell.find_first_of(kDigits)))));
    if (unit == seconds_in.end()) return std::nullopt;
    seconds += amount * unit->second;
  }
  return CellTime{seconds, Spelling::kSeconds};
}

// One number, or the start of a range such as 2.0-3.0.
std::optional<CellTime> as_number(std::string_view cell) {
  double number = NAN;
  if (cell.starts_with("0x")) {
    std::from_chars(cell.data() + 2, cell.data() + cell.size(), number, std::chars_format::hex);
    return CellTime{number};
  }
  number = take_number(cell);
  if (cell = trimmed(cell); cell.starts_with('-')) take_number(cell = trimmed(cell.substr(1)));
  return has_digits(cell) ? std::nullopt : std::optional(CellTime{number});
}

// 14.10.07, 2026-03-04_14-10-07-980 or 20260304T141007.25.
std::optional<CellTime> with_other_marks(std::string_view cell) {
  constexpr std::size_t kPackedTime = 6;
  std::string_view front = cell;
  const std::size_t last = take_last_digits(front).size();
  if (front.empty()) return std::nullopt;
  // Hours, minutes and seconds have two marks between them, and so has a date.
  const auto marks = std::ranges::count(front, front.back());
  const bool is_decimal = (front.back() == '.' || front.back() == ',') &&
                          (last > 2 || marks == 1 || marks == 3 || (marks == 5 && last == 1));
  const bool is_apart = is_decimal || last == 3;
  const bool is_attached = last == kPackedTime + 3 || last == 2 * kPackedTime;
  const double fraction =
      fraction_of(take_last_digits(cell, is_apart ? last : (last - kPackedTime) * is_attached));
  const double seconds = seconds_to_date(cell) + hhmmss_in(cell) + fraction;
  take_last_digits(cell, 2);
  take_last_digits(cell, 2);
  if (std::isnan(seconds) || !has_digits(cell)) return std::nullopt;  // It has no hours.
  return CellTime{seconds, Spelling::kSeconds};
}

std::optional<CellTime> read_cell(std::string_view cell) {
  constexpr std::size_t kLongestTime = 100;
  if (!has_digits(cell)) return CellTime();
  if (cell.size() > kLongestTime) return std::nullopt;
  if (const auto number = to_number<double>(cell)) return CellTime{*number};
  // A file's name may hold a number, but `.m4s` is no four seconds.
  if (cell.size() > 4 && cell.end()[-4] == '.' && cell.end()[-3] >= 'A') cell.remove_suffix(4);
  cell = without_zone(cell);
  if (const auto time = with_colons(cell)) return time;
  take(cell, cell.find_first_of("0123456789.-"));  // As in t=12.5.
  if (const auto time = with_units(cell)) return time;
  if (const auto time = as_number(cell)) return time;
  return with_other_marks(cell);
}

// Empty unless `read` gives a number for each cell that has digits.
std::vector<double> all_cells_by(std::span<const std::string_view> cells, const auto& read) {
  std::vector<double> values;
  for (const std::string_view cell : cells) {
    values.push_back(has_digits(cell) ? read(cell) : NAN);
    if (has_digits(cell) && std::isnan(values.back())) return {};
  }
  return values;
}

// Such as 980 and 1,020. Empty if each has one separator, which may be a decimal mark.
std::vector<double> in_thousands(std::span<const std::string_view> cells) {
  std::set<std::size_t> groups;
  const std::vector<double> values = all_cells_by(cells, [&](std::string_view cell) -> double {
    std::string digits(take_digits(cell));
    if (digits.empty() || digits.size() > 3 || (digits[0] == '0' && !cell.empty())) return NAN;
    while (!cell.empty()) {
      take(cell, cell.find_first_of("0123456789:"));
      const std::string_view group = take_digits(cell);
      if (group.size() != 3) return NAN;
      digits += group;
    }
    groups.insert((digits.size() + 2) / 3);
    return whole_of(digits);
  });
  return groups.size() > 1 || groups.upper_bound(2) != groups.end() ? values
                                                                    : std::vector<double>();
}

// 141059 before 141100 is a time of day if a minute ends in a step like those within minutes. If
// each ends in a leap, the numbers may as well be plain ones.
void unpack_times(std::span<const std::string_view> cells, WrittenTimes& times,
                  Spelling& spelling) {
  for (const std::size_t decimals : {0, 3, 6}) {
    std::vector<double> packed = all_cells_by(cells, [&](std::string_view cell) -> double {
      std::string_view digits = take_digits(cell);
      if (digits.empty() || (decimals > 0 && has_digits(cell))) return NAN;
      take(cell, 1);
      const double fraction =
          fraction_of(decimals > 0 ? take_last_digits(digits, decimals) : take_digits(cell));
      return hhmmss_in(digits) + fraction;
    });
    std::vector<double> within;
    std::multimap<double, std::size_t> across;
    for (std::size_t row = 0, before = 0; row < packed.size(); ++row) {
      if (std::isnan(packed[row])) continue;
      const double from = packed[std::exchange(before, row)];
      const double step = std::fmod(packed[row] - from + kDay, kDay);
      if (!(step > 0)) continue;
      if (std::floor(from / 60) == std::floor(packed[row] / 60)) {
        within.push_back(step);
      } else {
        across.emplace(step, row);
      }
    }
    if (across.empty() || within.size() < 3 * across.size()) continue;
    // A date before the time, or a zero, is no part of a plain number.
    const std::string_view sample = cells[across.begin()->second];
    const bool is_plainly_packed = mentions(sample, R"(^(0\d|(20)?\d\d[01]\d[0-3]\d{7}))");
    if (across.begin()->first > 2 * median(within, 0.99) && !is_plainly_packed) {
      times.ambiguous = across.begin()->second;
      return;
    }
    const bool has_hours = std::ranges::any_of(packed, [](double time) { return time >= kHour; });
    spelling = has_hours ? Spelling::kSeconds : Spelling::kTwoParts;
    times.values = std::move(packed);
    return;
  }
}

// After what a counter may come round: a power of two, or its own range. Equal walks in one file
// fall from top to bottom too, but each begins at the bottom, and its length is no radio's cycle.
std::vector<double> turns_of_numbers(const std::vector<double>& values, bool may_wrap) {
  constexpr double kShortestWalk = 128;
  double lowest = INFINITY, highest = 0, deepest = 0;
  std::vector<double> rises;
  for (std::size_t row = 0; row < values.size(); ++row) {
    lowest = std::fmin(lowest, values[row]);
    highest = std::fmax(highest, values[row]);
    const double step = row > 0 ? values[row] - values[row - 1] : 0;
    if (step > 0) rises.push_back(step);
    deepest = std::fmax(deepest, -step);
  }
  if (2 * std::ranges::count(rises, 1) <= std::ssize(rises) || highest > 0x1p53) {
    const double step = median(rises), turn = deepest + step;
    const bool counts = step == std::round(step) && lowest >= 0 && highest <= turn &&
                        4 * std::ranges::count(rises, step) >= 3 * std::ssize(values);
    int exponent = 0;
    const double odd_part = std::frexp(turn, &exponent);
    const bool is_binary = odd_part == 0.5 || odd_part == 0.625;  // 2^n, or ten times that.
    return {0x1p16, 0x1p32, 0x1p33,
            counts && !rises.empty() && (is_binary || values.front() > step) ? turn : 0};
  }
  const double range = highest - lowest + 1;
  const auto width = static_cast<double>(std::bit_ceil(static_cast<std::uint64_t>(highest) + 1));
  const bool may_be_walks = !may_wrap && range >= kShortestWalk && !(values.front() > lowest + 1);
  if (may_be_walks) return {width - highest > 8 ? 0x1p16 : width};
  if (lowest <= 1 && std::fmod(highest + 1, 10) == 0) return {highest + 1};
  return {lowest <= 1 && width - highest > width / 16 ? range : width};
}

void unwrap(WrittenTimes& times, Spelling spelling, bool may_wrap) {
  const std::vector<double> turns = spelling == Spelling::kSeconds ? std::vector{kDay / 2, kDay}
                                    : spelling == Spelling::kTwoParts
                                        ? std::vector{kDay / 120, kDay / 60, kHour}
                                        : turns_of_numbers(times.values, may_wrap);
  double last = NAN, added = 0, last_turn = 0;
  for (double& value : times.values) {
    if (std::isnan(value)) continue;
    const double step = value - std::exchange(last, value);
    const auto turn = std::ranges::find_if(turns, [&](double length) {
      return step < 0 && step + length > 0 && step + length <= std::max(length / 4, 1.0);
    });
    if (turn != turns.end()) added += last_turn = *turn;
    if (spelling == Spelling::kNumber) times.turn = last_turn;
    // Rows that are out of order cross a turn, such as midnight, both ways.
    if (step < last_turn && step > std::max(0.99 * last_turn, 0x1p9)) added -= last_turn;
    value += added;
  }
}

}  // namespace

double time_in(std::string_view cell) { return read_cell(cell).value_or(CellTime()).value; }

WrittenTimes read_times(std::span<const std::string_view> cells, bool may_wrap) {
  constexpr double kLargest = 1e30;  // So that sums and products stay finite.
  constexpr std::size_t kFew = 8;
  WrittenTimes times{in_thousands(cells)};
  Spelling spelling = Spelling::kNumber;
  std::vector<float> frames;
  for (std::size_t row = times.values.size(), unreadable = 0; row < cells.size(); ++row) {
    std::optional<CellTime> time = read_cell(cells[row]);
    if (!time) {
      times.unreadable = times.unreadable.value_or(row);
      if (++unreadable > kFew + row / 2) return {.unreadable = times.unreadable};
      time.emplace();
    }
    times.values.push_back(time->value);
    frames.push_back(time->frame);
    spelling = std::max(spelling, time->spelling);
  }
  const double frames_a_second = frames.empty() ? 1 : std::ranges::max(frames) + 1;
  for (std::size_t row = 0; row < frames.size(); ++row)
    times.values[row] += frames[row] / frames_a_second;
  if (spelling == Spelling::kNumber && !frames.empty()) unpack_times(cells, times, spelling);
  std::ranges::replace_if(
      times.values, [&](double value) { return std::abs(value) > kLargest; }, NAN);
  unwrap(times, spelling, may_wrap);
  if (spelling != Spelling::kNumber) times.units_ms = {1000};
  if (spelling == Spelling::kTwoParts) times.units_ms.push_back(60'000);
  return times;
}

}  // namespace layercast::inline scenario
