// Notices when a host's feed fails it while it is not away. What the host knows of a segment dies
// with it until that is sealed, so it says so at once, and no kill can then excuse the loss: see
// Incarnation::Mark::FeedFailure. It touches no socket or clock.
#pragma once

#include <cstdint>
#include <optional>

#include "cluster/evidence/contact_log.h"

namespace layercast::inline evidence {

class FeedFailures {
 public:
  using Failure = Incarnation::Mark::FeedFailure;

  // For a process that has just learnt that run time was 0 at `origin`. Keeps a reference to the
  // log.
  FeedFailures(const Scenario& scenario, const ContactLog& log, Instant origin, Instant now);

  // The segments before the process's first that it may have lost to a long wait for the run.
  std::optional<Failure> at_the_start(std::uint32_t first_segment) const;

  // Call it several times a second, with the slots that the host lacks of the blocks that have not
  // ended. A failure begins when one of them has been due for 1.3 s, not counting a long
  // time away. It is returned then, and once more when it ends. None begins for a host that
  // is leaving: it stays only to deliver its reports, and might not see the failure end.
  std::optional<Failure> note(const RangeSet& lacking, Instant origin, Instant now,
                              bool is_leaving = false);

  // At the last call, from the oldest block on air to the first that lacked a slot.
  Range fed() const { return fed_; }
  // It has kept the host waiting for half the lead, and has not caught up since. Time away ends a
  // failure, but not this.
  bool is_behind() const { return is_behind_; }
  // One past the last segment that was on air during a failure.
  std::uint32_t first_unharmed() const { return first_unharmed_; }

 private:
  const FeedSchedule schedule_;
  const ContactLog& log_;
  const Instant learnt_at_;
  const std::uint32_t on_air_at_start_;
  std::uint32_t number_ = 0;
  bool is_behind_ = false;
  std::uint32_t first_unharmed_ = 0;
  Range fed_{on_air_at_start_, on_air_at_start_};
  std::optional<std::uint32_t> failed_from_;  // While a failure lasts.
};

}  // namespace layercast::inline evidence
