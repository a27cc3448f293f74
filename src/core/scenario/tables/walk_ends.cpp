#include "core/scenario/tables/walk_ends.h"

#include <algorithm>
#include <cmath>

#include "core/scenario/tables/readings.h"

namespace layercast::inline scenario {

std::optional<Clock> clock_of_few_rows(const Table& table, std::size_t column, Range placed,
                                       const Join::Reading& earlier) {
  std::optional<Clock> clock;
  if (static_cast<double>(table.rows.size()) >= kLeastTicks * earlier.rows_a_tick) return clock;
  offer_readings(table, column, [&](const Readings& readings) {
    const double first = readings.of_row[placed.begin];
    const double last = readings.of_row[placed.end - 1];
    if (readings.parts != earlier.notation.parts || !std::isfinite(first + last)) return false;
    clock = {.step = earlier.step,
             .rows_a_tick = earlier.rows_a_tick,
             .notation = earlier.notation,
             .first = first,
             .last = last};
    return true;
  });
  return clock;
}

static double leap_at_join(const Join::Reading& earlier, const Clock& clock, const RowSpan& first) {
  return clock.notation.step(earlier.last, clock.first) / clock.step - earlier.rows_after -
         first.place;
}

double made_up_at_join(const Join::Reading& earlier, const Clock& clock, const RowSpan& first) {
  const double leap = leap_at_join(earlier, clock, first);
  return leap > 0 && first.size > 1 ? std::round(std::min(leap, first.size - 1)) : 0;
}

std::optional<Misstep> misstep_at_join(const Join::Reading& earlier, const Clock& clock,
                                       const RowSpan& first) {
  constexpr double kAboutTheStart = 10;
  const double leap = leap_at_join(earlier, clock, first);
  const double missing = std::round(leap - std::max(first.size - 1, 0.0));
  const double least = clock.rows_a_tick + (clock.rows_a_tick > 1 || clock.rounds_seldom);
  if (missing >= std::max(least, clock.longest_pause / clock.step) && missing < 0x1p53)
    return Misstep{Misstep::Kind::kSkips, 0, static_cast<std::uint64_t>(missing)};
  const bool starts_again =
      clock.first / clock.step - first.place < kAboutTheStart * clock.rows_a_tick ||
      (clock.notation.parts == 1 && kAboutTheStart * clock.first < earlier.last);
  if (leap < -2 * clock.rows_a_tick - clock.longest_pause / clock.step && !starts_again &&
      clock.notation.turn == 0)
    return Misstep{Misstep::Kind::kGoesBack};
  return std::nullopt;
}

Overhang overhang_of_others(const Table& table, std::size_t column, std::span<const RowSpan> rows,
                            double interval_ms) {
  constexpr double kMomentMs = 1000;
  constexpr std::uint64_t kRowsInAMoment = 2;
  if (table.left_out.empty()) return {};
  const auto [earliest, latest] = std::ranges::minmax(table.left_out, {}, &Table::Row::number);
  const bool has_earlier = earliest.number + kRowsInAMoment < table.rows.front().number;
  const bool has_later = latest.number > table.rows.back().number + kRowsInAMoment;
  if (!has_earlier && !has_later) return {};

  // With the others' outermost rows as its own, the clock tells how far they are.
  Table wider = table;
  std::vector spans(rows.begin(), rows.end());
  if (has_later) {
    wider.rows.push_back(latest);
    spans.push_back({spans.back().place + 1});
  }
  if (has_earlier) {
    for (RowSpan& span : spans) ++span.place;
    wider.rows.insert(wider.rows.begin(), earliest);
    spans.insert(spans.begin(), RowSpan());
  }
  Overhang overhang;
  for (const Misstep& misstep :
       read_clock(wider, column, spans, {interval_ms}).value_or(Clock()).missteps) {
    const std::uint64_t beyond = misstep.missing + 1;
    if (beyond <= kRowsInAMoment || static_cast<double>(beyond) * interval_ms <= kMomentMs)
      continue;
    if (has_earlier && misstep.row == 1) overhang.before = beyond;
    if (has_later && misstep.row + 1 == spans.size()) overhang.after = beyond;
  }
  return overhang;
}

}  // namespace layercast::inline scenario
