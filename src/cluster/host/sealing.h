// Which segments a host answers for, and when it seals them. Durations are run times.
#pragma once

#include <cstdint>

#include "cluster/feed/protocol/feed_schedule.h"
#include "core/scenario/scenario.h"

namespace layercast::inline host {

// For a process that started and learnt the run time at these times. It has half the lead to find
// the feed, and needs no block that ends before a brief fault of the feed would. After that it is
// no longer down, and answers for the segments that it never got. With a long spread, it answers
// for blocks that were on air when it started.
std::uint32_t first_answered(const Scenario& scenario, const FeedSchedule& schedule,
                             Duration started, Duration learnt);

// A segment in which every phone has its outcome does not wait for its deadline.
Duration seal_time(const Scenario& scenario, std::uint32_t segment, bool finished);

// The first segment, from `unsealed` on, that is not owed by then. No later crash excuses one that
// is.
std::uint32_t first_not_owed(const Scenario& scenario, std::uint32_t unsealed, Duration time);

// A host that has just woken has had no time to seal what came due in its pause, so it owes no
// more than before.
bool is_catching_up(Instant woke_at, Instant now);

// See Incarnation::leeway.
std::uint32_t leeway_in(const Scenario& scenario);

}  // namespace layercast::inline host
