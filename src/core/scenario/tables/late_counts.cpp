#include "core/scenario/tables/intervals.h"

namespace layercast::inline scenario {
namespace {

constexpr std::ptrdiff_t kNear = 8;  // Rows.
constexpr double kNearly = 0.9;

// The packets in an interval, in the rows on one side of some place.
struct RateNearby {
  bool is_short(const TimedCounts& row) const { return row.sent < kNearly * least * row.length; }

  // A rate may vary, so the row must stand out, or have lost all that it has too many.
  bool has_more(const TimedCounts& row) const {
    constexpr double kStandsOut = 1.4;
    return row.sent > kStandsOut * busy * row.length || has_lost_more(row);
  }

  bool has_lost_more(const TimedCounts& row) const {
    return kNearly * row.sent > busy * row.length &&
           row.lost >= kNearly * (row.sent - usual * row.length);
  }

  double least, usual, busy;
};

class LateCounts {
 public:
  LateCounts(std::vector<TimedCounts>& rows, double usual, const TraceOptions& options)
      : rows_(rows), options_(options), usual_(usual) {
    leave_out_presumed_losses();
    for (std::size_t row = 0; row < rows.size(); ++row) {
      packets_ += rows[row].sent;
      if (rows[row].sent > 0 && rows[row].length > 0)
        rates_.emplace_back(row, rows[row].sent / rows[row].length);
    }
  }

  Silences settle() {
    for (std::size_t row = 0; row < rows_.size();) {
      const RateNearby before = rate_beside(row, -kNear);
      const bool is_odd = before.is_short(rows_[row]) || before.has_more(rows_[row]);
      const bool falls_silent = is_silent(row) || (is_odd && is_silent(row + 1));
      row = falls_silent ? settle_silence(row, before) : settle_late_losses(row, before);
    }
    return silences_;
  }

 private:
  bool is_silent(std::size_t row) const { return row < rows_.size() && rows_[row].sent == 0; }

  // The previous piece took its last silent rows for an outage, which this one may count again.
  void leave_out_presumed_losses() {
    const Join& after = options_.after;
    const auto first = std::ranges::find_if(rows_, std::identity(), &TimedCounts::sent);
    if (first == rows_.end()) {
      silences_.lost_at_end = after.presumed_lost;
      return;
    }
    const std::int64_t surplus = first->sent - std::llround(after.packets_a_row);
    const auto twice =
        std::max<std::int64_t>(0, std::min({after.presumed_lost, surplus, first->lost}));
    first->sent -= twice;
    first->lost -= twice;
  }

  // Of so many rows that sent any, from this one on or before it.
  RateNearby rate_beside(std::size_t row, std::ptrdiff_t count) const {
    constexpr std::size_t kFewest = 3;
    const auto at = std::ranges::lower_bound(rates_, std::pair(row, 0.0)) - rates_.begin();
    const auto other = std::clamp<std::ptrdiff_t>(at + count, 0, std::ssize(rates_));
    const auto near = std::span(rates_).subspan(std::min(at, other), std::abs(other - at));
    const std::vector<double> rates = each_of(near, [](const auto& rate) { return rate.second; });
    const double known = runs_on_ ? options_.after.packets_a_row : usual_;
    if (rates.size() < kFewest) return {known, known, known};
    return {median(rates, 0), median(rates), median(rates, 0.75)};
  }

  TimedCounts sum_of(Range range) const {
    TimedCounts sum{0, 0, 0};
    for (const TimedCounts& row : std::span(rows_).subspan(range.begin, range.size()))
      sum = {sum.sent + row.sent, sum.lost + row.lost, sum.length + row.length};
    return sum;
  }

  // Losses that the rows have no time for lasted longer, as rows were not written meanwhile.
  void share_time(Range range, const RateNearby& rate) {
    const TimedCounts sum = sum_of(range);
    const double length =
        rate.has_lost_more(sum) && rate.usual > 0 ? sum.sent / rate.usual : sum.length;
    for (TimedCounts& row : std::span(rows_).subspan(range.begin, range.size()))
      row.length = row.sent == 0 ? 0 : length * row.sent / sum.sent;
  }

  // A row lacks packets, and the next ones have as many too many, and lost them.
  std::size_t settle_late_losses(std::size_t begin, const RateNearby& before) {
    double owed = 0;
    for (std::size_t end = begin; end < std::min(begin + kNear, rows_.size()); ++end) {
      if (is_silent(end) || rows_[end].lost < kNearly * owed) break;
      owed += before.usual * rows_[end].length - rows_[end].sent;
      if (owed > (1 - kNearly) * before.usual) continue;
      // A sender that only got faster stays so.
      if (end > begin || rate_beside(end + 1, kNear).has_lost_more(rows_[end]))
        share_time({begin, end + 1}, before);
      return end + 1;
    }
    return begin + 1;
  }

  // With the row that ends it, a silence has received all that the sender sends at its slowest.
  bool may_be_late_poll(Range silence, const RateNearby& before) const {
    silence.end += is_silent(silence.end - 1);
    const TimedCounts sum = sum_of(silence);
    const RateNearby after = rate_beside(silence.end, kNear);
    const double least = std::min(before.least, after.least);
    return kNearly * sum.sent > std::max(before.usual, after.usual) &&
           sum.sent >= least * sum.length && sum.sent - sum.lost > least * (sum.length - 0.5);
  }

  std::size_t settle_silence(std::size_t begin, const RateNearby& before) {
    constexpr double kLeastSilence = 8;    // Packets. Fewer may be none by chance.
    constexpr std::size_t kMostEarly = 2;  // Rows, which a recording may have before its sender.
    std::size_t end = begin + 1;
    for (; end < rows_.size(); ++end) {
      if (is_silent(end)) continue;
      const RateNearby after = rate_beside(end + 1, kNear);
      if (!after.has_more(rows_[end]) && !(is_silent(end - 1) && after.is_short(rows_[end]))) break;
    }
    const RateNearby rate =
        std::ranges::max(before, rate_beside(end, kNear), {}, &RateNearby::usual);
    std::vector<TimedCounts*> silent;
    std::size_t written = 0;
    const SkippedRows* skipped = nullptr;
    double owed = is_silent(begin) ? 0 : (before.usual - rate.usual) * rows_[begin].length;
    for (TimedCounts& row : std::span(rows_).subspan(begin, end - begin)) {
      owed += rate.usual * row.length - row.sent;
      if (row.sent == 0) silent.push_back(&row);
      written += row.sent == 0 && row.skipped == nullptr;
      if (skipped == nullptr) skipped = row.skipped;
    }
    const bool is_last = is_silent(end - 1) && end == rows_.size();
    const bool is_early = begin == 0 && is_silent(0) && !runs_on_ && silent.size() <= kMostEarly;
    const bool is_read_twice = options_.totals == true && end == begin + 1;
    const bool is_by_chance = owed < kLeastSilence;
    const bool is_excused =
        skipped == nullptr && !is_last && (is_early || is_read_twice || is_by_chance);
    if (is_excused || owed < rate.usual / 2) owed = 0;
    if (owed > 0 && !is_last && may_be_late_poll({begin, end}, before)) {
      if (!options_.late_polls && !silences_.doubtful) silences_.doubtful = begin;
      if (options_.late_polls == true) {
        end += is_silent(end - 1);
        share_time({begin, end}, rate);
        return end;
      }
    }
    if (is_last && options_.sent) owed = std::max<double>(*options_.sent - packets_, 0);
    owed = std::min(std::round(owed), 2.0 * kMaxTracePackets);
    for (std::size_t at = 0; at < silent.size(); ++at) {
      silent[at]->sent = silent[at]->lost =
          std::llround(owed * (at + 1) / silent.size()) - std::llround(owed * at / silent.size());
    }
    packets_ += std::llround(owed);
    if (owed > 0) (is_last ? silences_.at_end : silences_.inside) += written;
    if (owed > 0 && silences_.skipped == nullptr) silences_.skipped = skipped;
    if (is_last) silences_.lost_at_end += std::llround(owed);
    // Where nothing was due, the time belongs to the next packets.
    if (is_excused && is_by_chance && end < rows_.size()) ++end;
    share_time({begin, end}, rate);
    return end;
  }

  std::vector<TimedCounts>& rows_;
  const TraceOptions& options_;
  const double usual_;
  const bool runs_on_ = options_.after.packets_a_row > 0 && options_.restarts != true;
  std::vector<std::pair<std::size_t, double>> rates_;  // Of each row that sent any, as written.
  std::int64_t packets_ = 0;
  Silences silences_;
};

}  // namespace

Silences settle_late_counts(std::vector<TimedCounts>& rows, double usual_packets,
                            const TraceOptions& options) {
  return LateCounts(rows, usual_packets, options).settle();
}

}  // namespace layercast::inline scenario
