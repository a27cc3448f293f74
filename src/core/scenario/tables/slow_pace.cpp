#include "core/scenario/tables/slow_pace.h"

#include <algorithm>
#include <cmath>
#include <span>

namespace layercast::inline scenario {
namespace {

using Rows = std::span<TimedCounts* const>;

double rate_of(const TimedCounts* row) { return row->sent / row->length; }
double loss_of(const TimedCounts* row) { return static_cast<double>(row->lost) / row->sent; }

// By more than rounding and a timer's jitter give a steady sender.
bool differ(double rate, double other) {
  return std::abs(rate - other) > std::max(2.0, rate / 100);
}

// 0 if the rows are too few to tell.
double lower_quartile(Rows rows, double (*figure)(const TimedCounts*)) {
  constexpr std::size_t kFewest = 3;
  if (rows.size() < kFewest) return 0;
  std::vector<double> values(rows.size());
  std::ranges::transform(rows, values.begin(), figure);
  const auto quartile = values.begin() + (std::ssize(values) - 1) / 4;
  std::ranges::nth_element(values, quartile);
  return *quartile;
}

// What a row holds beyond the quiet rows on both sides may be one key frame.
double slow_pace(Rows rows, std::size_t at) {
  const double own = rate_of(rows[at]);
  const double quiet = std::max(lower_quartile(rows.first(at), rate_of),
                                lower_quartile(rows.subspan(at + 1), rate_of));
  return quiet > 0 && differ(own, quiet) ? std::min(own, quiet) : own;
}

}  // namespace

void stretch_to_slow_pace(std::vector<TimedCounts>& rows) {
  constexpr std::size_t kEachSide = 16;
  std::vector<TimedCounts*> heard;
  for (TimedCounts& row : rows) {
    if (row.lost < row.sent && row.length > 0) heard.push_back(&row);
  }
  for (std::size_t at = 0; at < heard.size(); ++at) {
    TimedCounts* row = heard[at];
    if (row->lost == 0) continue;
    const std::size_t before = std::min(at, kEachSide);
    const Rows around =
        Rows(heard).first(std::min(at + kEachSide + 1, heard.size())).subspan(at - before);
    // Loss that most rows have hits key frames too, so it takes only its share of the time.
    const double in_outage = 1 - lower_quartile(around, loss_of) / loss_of(row);
    if (in_outage > 0) row->stretch += in_outage * (rate_of(row) / slow_pace(around, before) - 1);
  }
}

}  // namespace layercast::inline scenario
