// Decodes phones off the clock, as `simulate` would: each from its own losses, with the whole
// block.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/base/progress.h"
#include "core/phone/outcome.h"
#include "results/storage/run_directory.h"

namespace layercast::inline results {

// Some phones of a segment that has a stored plan.
struct ReplayJob {
  std::uint32_t segment = 0;
  PlanDigest plan = 0;
  std::vector<std::uint32_t> phones;
  std::vector<Outcome> outcomes;  // Of those, once they are decoded.
};

struct ReplayEffort {
  // They are started for the purpose, and so have the caller's priority.
  std::uint32_t threads = 1;
  // Once more outcomes than this wait, they are decoded and stored, and a kill loses no more. These
  // take 36 MB, and exceed the 1% of a whole match that can be absent without need of an excuse.
  std::size_t most_waiting = 4'000'000;
  Progress progress = no_progress;
};

// The packets carry made-up bytes of the video's sizes, since no outcome depends on which they are.
// So it needs none of the video's files.
void decode(const RunDirectory& run, std::span<ReplayJob> jobs, const ReplayEffort& effort);

}  // namespace layercast::inline results
