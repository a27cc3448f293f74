// Plays one phone's segment of a stored run again.
#pragma once

#include <cstdint>
#include <optional>

#include "core/base/ranges.h"
#include "core/phone/phone.h"
#include "results/storage/run_directory.h"

namespace layercast::inline simulation {

struct Replay {
  Plan plan;
  // What the run stored. Nothing if it is unreported.
  std::optional<Outcome> recorded;
  // The slots that the phone's host went without, which the replay lacks too.
  RangeSet missing_slots;
  // Those that came in time for this phone, but not for all of its host's. The replay has them.
  RangeSet late_slots;
  // The slots that the phone's own channel lost, and the mean that it draws from.
  RangeSet lost_slots;
  double mean_loss = 0;
  // A replay has no deadline, and its receiver is never down.
  PhoneAccount account;
};

// Under the stored plan. Throws BadInput if the run has no such phone or segment, if no plan is
// stored for it, or if the video's files have changed since.
Replay replay(const RunDirectory& run, std::uint32_t phone, std::uint32_t segment);

}  // namespace layercast::inline simulation
