// Plays one phone's segment of a stored run again.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "core/base/ranges.h"
#include "core/phone/phone.h"
#include "results/storage/run_directory.h"

namespace layercast::inline simulation {

// All slots are those of the segment's block.
struct Replay {
  Plan plan;
  // What the run stored. Nothing if it is unreported.
  std::optional<Outcome> recorded;
  // The slots that the phone's host went without, which the replay lacks too.
  RangeSet missing_slots;
  // Those that came in time for this phone, but not for all of its host's. The replay has them.
  RangeSet late_slots;
  // The slots that the phone's channel lost, and its mean loss under this plan, without events.
  RangeSet lost_slots;
  double mean_loss = 0;
  // The one that the phone was in.
  std::size_t group = 0;
  // Those of them that its whole group lost to shared fades.
  RangeSet shared_fade_slots;
  // The slots that were on air during an event that struck its group, by the event's index.
  std::map<std::size_t, Range> event_slots;
  // A replay has no deadline, and its receiver is never down.
  PhoneAccount account;
};

// Throws BadInput unless a run with `count` phones or segments has that one.
void require_below(std::uint32_t number, std::uint32_t count, const char* noun);

// Under the stored plan. Throws BadInput if the run has no such phone or segment, if no plan is
// stored for it, or if the video's files have changed since.
Replay replay(const RunDirectory& run, std::uint32_t phone, std::uint32_t segment);

}  // namespace layercast::inline simulation
