// Video is not sent evenly. Between two key frames, an outage takes fewer packets than its share of
// a row of counts. So lost packets last as long as they would at the sender's slow pace.

#include "core/scenario/tables/intervals.h"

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
  return rows.size() < kFewest ? 0 : median(each_of(rows, figure), 0.25);
}

// What a row holds beyond the quiet rows on both sides may be one key frame.
double slow_pace(Rows rows, std::size_t at) {
  const double own = rate_of(rows[at]);
  const double quiet = std::max(lower_quartile(rows.first(at), rate_of),
                                lower_quartile(rows.subspan(at + 1), rate_of));
  return quiet > 0 && differ(own, quiet) ? std::min(own, quiet) : own;
}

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

}  // namespace

void time_losses(std::vector<TimedCounts>& rows, double mean, bool are_timed, const Table& table,
                 const TraceOptions& options) {
  stretch_to_slow_pace(rows);
  if (options.even_rows) return;
  for (TimedCounts& row : rows) {
    if (row.lost == 0) continue;
    const bool may_be_longer = !are_timed && differ(mean * row.length, row.sent);
    const double longest = std::max(row.length, may_be_longer ? row.sent / mean : 0);
    if (row.lost == row.sent && longest == row.length) continue;
    if (!options.slowest_rate) {
      table.refuse(
          "does not show how long its losses lasted. If its rows lasted as long as they say, and "
          "the packets of each were sent evenly, as iperf3 sends them, add even_rows = true "
          "(--even-rows). Otherwise give the fewest packets a second that were sent, as between "
          "two key frames, as `slowest_rate` (--slowest-rate)");
    }
    const double slowest = *options.slowest_rate * options.interval_ms / 1000;
    const double lost_time = std::max(row.lost_time(), std::min(row.lost / slowest, longest));
    row.length = std::max(row.length, lost_time);
    row.stretch = lost_time * row.sent / (row.length * row.lost);
  }
}

}  // namespace layercast::inline scenario
