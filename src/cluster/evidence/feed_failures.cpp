#include "cluster/evidence/feed_failures.h"

#include <algorithm>
#include <utility>

namespace layercast::inline evidence {
namespace {

// Longer than the faults that are promised to cost nothing. The rest of the lead is for the mark to
// get past a hanging disk.
constexpr Duration kLongestWait = std::chrono::milliseconds(1300);

}  // namespace

FeedFailures::FeedFailures(const Scenario& scenario, const ContactLog& log, Instant origin,
                           Instant now)
    : schedule_(scenario),
      log_(log),
      learnt_at_(now),
      on_air_at_start_(schedule_.oldest_on_air(log.started() - origin)) {}

std::optional<FeedFailures::Failure> FeedFailures::at_the_start(std::uint32_t first_segment) const {
  const Range segments{on_air_at_start_, first_segment};
  if (segments.empty() || log_.time_without_a_guide() < schedule_.lead() / 2) return std::nullopt;
  return Failure{0, segments};
}

std::optional<FeedFailures::Failure> FeedFailures::note(const RangeSet& lacking, Instant origin,
                                                        Instant now, bool is_leaving) {
  const SlotNumber oldest = lacking.empty() ? schedule_.end() : lacking.ranges().front().begin;
  const Instant due = origin + schedule_.send_time(oldest);
  // A process that is catching up is not failed by a feed that keeps bringing something.
  const bool is_backlog = due < learnt_at_;
  const Duration waited = is_backlog ? log_.time_dry_since(learnt_at_) : log_.time_here_since(due);

  const bool fails = !lacking.empty() && waited >= kLongestWait && (failed_from_ || !is_leaving);
  is_behind_ = (!lacking.empty() && waited >= schedule_.lead() / 2) ||
               (is_behind_ && !lacking.empty() && now - due >= schedule_.lead() / 2);
  const std::uint32_t segments = schedule_.segment_of(schedule_.end());
  if (fails) first_unharmed_ = std::min(schedule_.frame_at(now - origin) + 1, segments);
  // Blocks may have ended in a pause since the last call.
  const std::uint32_t lacked = fed_.end;
  fed_ = {schedule_.oldest_on_air(now - origin), schedule_.segment_of(oldest)};
  if (fails == failed_from_.has_value()) return std::nullopt;
  if (fails) {
    failed_from_ = is_backlog ? on_air_at_start_ : lacked;
    return Failure{++number_, {*failed_from_, segments}};
  }
  const std::uint32_t first = *std::exchange(failed_from_, std::nullopt);
  return Failure{number_, {first, std::max<std::uint64_t>(first, fed_.begin)}};
}

}  // namespace layercast::inline evidence
