#include "core/scenario/tables/clocks.h"

#include <algorithm>
#include <bit>
#include <charconv>
#include <chrono>
#include <cmath>
#include <numeric>

#include "core/scenario/tables/median.h"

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

// One value of the column, and the rows that share it.
struct Tick {
  std::size_t row = 0;
  double reading = 0;
  double place = 0;
  bool has_loss = false;
};

// A counter wraps at a power of two, and a time of day at midnight, or at noon.
double unwrapped_step(double from, double to, bool is_time_of_day) {
  constexpr double kNearTheEnd = 1.0 / 16;
  double step = to - from;
  if (step >= 0 || from < 0 || from > 0x1p53) return step;
  if (is_time_of_day) {
    const double wrapped = step + std::ceil(-step / (kDay / 2)) * kDay / 2;
    return wrapped < kNearTheEnd * kDay ? wrapped : step;
  }
  const auto width = static_cast<double>(std::bit_ceil(static_cast<std::uint64_t>(from) + 1));
  return width >= 256 && step + width < kNearTheEnd * width ? step + width : step;
}

// Nothing unless most rows that lost nothing have a reading.
std::vector<Tick> ticks_of(const Table& table, std::size_t column, std::span<const RowSpan> rows) {
  std::vector<Tick> ticks;
  std::size_t unreadable = 0;
  double last = 0;
  double highest = -1;
  for (std::size_t row = 0; row < rows.size(); ++row) {
    if (rows[row].place <= highest) continue;
    highest = rows[row].place;
    const std::string_view cell = table.cell(row, column);
    const double reading = reading_of(cell);
    // A lost packet may have a mark in place of its time.
    if (!std::isfinite(reading) || (rows[row].has_loss && reading <= 0 && last > 0)) {
      unreadable += !rows[row].has_loss;
      continue;
    }
    const double step = unwrapped_step(last, reading, cell.find(':') != cell.npos);
    last = reading;
    if (!ticks.empty() && step == 0) {
      ticks.back().has_loss |= rows[row].has_loss;
    } else {
      ticks.push_back(
          {row, ticks.empty() ? 0 : ticks.back().reading + step, highest, rows[row].has_loss});
    }
  }
  return unreadable > rows.size() / 2 ? std::vector<Tick>() : ticks;
}

// The usual step, if the column has one.
std::optional<Clock> measure(const std::vector<Tick>& ticks) {
  constexpr std::size_t kLeastTicks = 5;
  if (ticks.size() < kLeastTicks) return std::nullopt;
  std::vector<double> steps;
  std::vector<double> lengths;
  for (std::size_t at = 1; at < ticks.size(); ++at) {
    lengths.push_back(ticks[at].place - ticks[at - 1].place);
    steps.push_back((ticks[at].reading - ticks[at - 1].reading) / lengths.back());
  }
  const auto share = [&](auto holds) {
    return static_cast<double>(std::ranges::count_if(steps, holds)) / std::ssize(steps);
  };
  if (share([](double step) { return step < 0; }) > 0.1) return std::nullopt;
  // Numbers that skip most of the time still show their step.
  if (share([](double step) { return step == 1; }) > 0.25) return Clock{1, 1, true};
  const double usual = median(steps);
  const std::size_t all = steps.size();
  std::erase_if(steps, [&](double step) { return std::abs(step - usual) >= usual / 2; });
  if (2 * steps.size() < all) return std::nullopt;
  return Clock{std::accumulate(steps.begin(), steps.end(), 0.0) / std::ssize(steps),
               median(lengths)};
}

// For each row, how many usual rows it may leap by without a row being missing.
std::vector<double> allowances(const Table& table, std::span<const RowSpan> rows) {
  std::vector<double> distances;
  for (std::size_t row = 1; row < rows.size(); ++row)
    distances.push_back(table.rows[row].number - table.rows[row - 1].number);
  const double usual = median(distances);
  std::vector<double> allowed{0};
  for (std::size_t row = 1; row < rows.size(); ++row) {
    const double size = std::max(rows[row].size, rows[row - 1].size);
    allowed.push_back(std::max({size, distances[row - 1] / usual, 1.0}) - 1);
  }
  return allowed;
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

std::optional<Clock> read_clock(const Table& table, std::size_t column,
                                std::span<const RowSpan> rows) {
  constexpr double kMostOfARow = 0.75;
  constexpr std::size_t kNear = 4;
  constexpr double kLongestDelay = 4096;
  const std::vector<Tick> ticks = ticks_of(table, column, rows);
  std::optional<Clock> clock = measure(ticks);
  if (!clock) return clock;
  const std::vector<double> allowed = allowances(table, rows);

  // By how many rows each tick is later than those before it explain. Delays only ever add to that,
  // so the least of some neighbours is free of them.
  std::vector<double> late{0};
  for (std::size_t at = 1; at < ticks.size(); ++at) {
    const Tick& before = ticks[at - 1];
    const double leap =
        (ticks[at].reading - before.reading) / clock->step - (ticks[at].place - before.place);
    const double excuse =
        std::accumulate(&allowed[before.row] + 1, &allowed[ticks[at].row] + 1, 0.0);
    late.push_back(late.back() + leap - std::clamp(leap, 0.0, excuse));
  }
  const auto least_before = [&](std::size_t end, std::size_t count) {
    return *std::min_element(&late[end - std::min(end, count)], &late[end]);
  };
  // A coarse clock cannot show less than one of its ticks, which jitter stretches by a row or two.
  const double least = kMostOfARow * clock->rows_a_tick;
  for (std::size_t at = 1; at < ticks.size(); ++at) {
    const double leap = late[at] - late[at - 1];
    const double rows_shared = ticks[at].place - ticks[at - 1].place - clock->rows_a_tick;
    const bool stands = ticks[at].row - ticks[at - 1].row > 1 && rows_shared >= least &&
                        !ticks[at - 1].has_loss && -leap >= least;
    if (leap >= least) {
      const auto catching_up = static_cast<std::size_t>(std::min(2 * leap, kLongestDelay));
      const std::size_t end = std::min(ticks.size(), at + kNear + catching_up);
      const double lasting = least_before(end, end - at) - least_before(at, kNear);
      if (std::min(lasting, leap + 1) < least) continue;
      const double missing = std::clamp(std::round(std::min(lasting, leap + 0.5)), 1.0, 0x1p53);
      clock->missteps.push_back(
          {Misstep::Kind::kSkips, ticks[at].row, static_cast<std::uint64_t>(missing)});
    } else if (stands || ticks[at].reading < ticks[at - 1].reading) {
      const auto held = static_cast<std::size_t>(std::min(-2 * leap, kLongestDelay));
      const std::size_t end = std::min(ticks.size(), at + kNear);
      const double after = *std::max_element(&late[at], late.data() + end);
      if (least_before(at, kNear + held) - after < least) continue;
      clock->missteps.push_back(stands ? Misstep{Misstep::Kind::kStands, ticks[at - 1].row + 1}
                                       : Misstep{Misstep::Kind::kGoesBack, ticks[at].row});
    }
  }
  // One that stands this often counts something else than rows.
  if (4 * std::ranges::count(clock->missteps, Misstep::Kind::kStands, &Misstep::kind) >
      std::ssize(ticks)) {
    return std::nullopt;
  }
  return clock;
}

void refuse_misstep(const Table& table, std::size_t column, const Misstep& misstep,
                    const std::string& remedy) {
  const std::string what = misstep.kind == Misstep::Kind::kSkips
                               ? "skips " + counted(misstep.missing, "row")
                           : misstep.kind == Misstep::Kind::kStands ? "stands still"
                                                                    : "goes back";
  const std::string before =
      misstep.row > 0 ? in_quotes(table.cell(misstep.row - 1, column)) : "the previous file's end";
  table.refuse(fmt::format("{} {}, from {} to {}. {}", table.describe(column), what, before,
                           in_quotes(table.cell(misstep.row, column)), remedy),
               misstep.row);
}

}  // namespace layercast::inline scenario
