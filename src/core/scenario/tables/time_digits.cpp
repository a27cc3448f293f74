#include "core/scenario/tables/time_digits.h"

#include <algorithm>
#include <cmath>

namespace layercast::inline scenario {
namespace {

constexpr std::string_view kDigits = "0123456789";

// Takes up to `most` digits that stand together off the end of the text.
std::string_view take_digits(std::string_view& text, std::size_t most) {
  text = text.substr(0, text.find_last_of(kDigits) + 1);
  const std::size_t run = text.size() - (text.find_last_not_of(kDigits) + 1);
  const std::string_view digits = text.substr(text.size() - std::min(run, most));
  text.remove_suffix(digits.size());
  return digits;
}

double number_of(std::string_view digits) { return to_number<double>(digits).value_or(0); }

// Of hours, minutes and seconds, as far as the text has them. NaN if one is too large.
double take_seconds(std::string_view& text) {
  double seconds = 0;
  double unit = 1;
  for (const double limit : {60, 60, 24}) {
    const double part = number_of(take_digits(text, 2));
    if (part >= limit) return NAN;
    seconds += part * unit;
    unit *= limit;
  }
  return seconds;
}

// The ending that is a time zone, such as -0500, if the first and the last row share it.
std::size_t length_of_zone(const Table& table, std::size_t column) {
  const std::string_view first = table.cell(0, column);
  if (!mentions(first, R"(\d ?(\+\d\d(:?\d\d)?|-\d\d:?\d\d)$)")) return 0;
  const std::string_view zone = first.substr(first.find_last_of("+-"));
  return table.cell(table.rows.size() - 1, column).ends_with(zone) ? zone.size() : 0;
}

}  // namespace

bool may_end_in(Fraction fraction, std::string_view cell) {
  if (fraction == Fraction::kFrames) return mentions(cell, R"(^\d+(:\d\d){2}[:;]\d\d$)");
  if (fraction == Fraction::kThree) return mentions(cell, R"(^[^.,]*\d{5}( ?[+-][\d:]{2,5})?$)");
  if (fraction == Fraction::kSix) return mentions(cell, R"(^[^.,]*\d{8}( ?[+-][\d:]{2,5})?$)");
  // After a decimal mark, only two digits can be something else than a fraction.
  return fraction == Fraction::kLastRun || !mentions(cell, R"(^\d+[.,](\d|\d{3,})$)");
}

std::vector<double> times_by_digits(const Table& table, std::size_t column, Fraction fraction) {
  constexpr std::size_t kMostInFraction = 9;
  const bool is_apart = fraction == Fraction::kLastRun || fraction == Fraction::kFrames;
  const std::size_t most = is_apart                       ? kMostInFraction
                           : fraction == Fraction::kThree ? 3
                           : fraction == Fraction::kSix   ? 6
                                                          : 0;
  std::vector<double> times;
  std::vector<double> frames;
  const std::size_t zone = length_of_zone(table, column);
  for (std::size_t row = 0; row < table.rows.size(); ++row) {
    std::string_view text = table.cell(row, column);
    if (text.size() > zone) text.remove_suffix(zone);
    if (text.starts_with('-') || text.find_first_of(kDigits) == text.npos) {
      times.push_back(NAN);
      frames.push_back(0);
      continue;
    }
    // A spreadsheet drops a fraction of 0.
    const bool has_one_run = text.find_first_not_of(kDigits) == text.npos;
    const std::string_view digits = take_digits(text, is_apart && has_one_run ? 0 : most);
    times.push_back(take_seconds(text));
    if (std::isnan(times.back())) return {};
    frames.push_back(number_of(digits));
    if (fraction != Fraction::kFrames)
      times.back() += frames.back() / std::pow(10, is_apart ? digits.size() : most);
  }
  // What passes 9 and never reaches 60 is the seconds themselves, unless the cell is one number.
  if (fraction == Fraction::kLastRun && std::ranges::max(frames) > 9 &&
      std::ranges::max(frames) < 60 &&
      std::isnan(value_of(table.cell(table.rows.size() / 2, column)))) {
    return {};
  }
  if (fraction == Fraction::kFrames) {
    const double rate = std::ranges::max(frames) + 1;
    for (std::size_t row = 0; row < times.size(); ++row) times[row] += frames[row] / rate;
  }
  return times;
}

}  // namespace layercast::inline scenario
