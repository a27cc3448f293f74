// An absence is inferred from evidence, and may be false. So the outcomes that a share leaves out,
// or that are in doubt, are decoded afterwards. journal/decisions/replay.md has the reasons.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "results/outcomes/merge.h"
#include "results/replay/decoding.h"
#include "results/replay/replay_store.h"
#include "results/tally/bands.h"

namespace layercast::inline results {

// Of one group's judged outcomes that were absent, or were misses in doubt.
struct ReplayCounts {
  std::uint64_t outcomes = 0;
  std::uint64_t reached = 0;
  // Their segment has no stored plan, so they have not reached their target.
  std::uint64_t unplanned = 0;
};

// Decodes no outcome twice, if the directory can be written.
class Replays {
 public:
  // Keeps references to the first two.
  Replays(const RunDirectory& run, const Bands& bands, ReplayEffort effort);

  // The bands must be turned to that segment. It only notes what the store lacks, since the promise
  // may turn out to need no excuse, unless too many are waiting.
  void add(const SegmentOutcomes& outcomes, const std::optional<Plan>& plan);
  // Decodes and stores all that is noted. Returns the counts so far, by group.
  const std::vector<ReplayCounts>& settle();

 private:
  void count(std::size_t group, Outcome replayed);

  const RunDirectory& run_;
  const Bands& bands_;
  const ReplayEffort effort_;
  ReplayStore store_{run_};
  std::vector<ReplayJob> jobs_;
  std::vector<std::uint16_t> groups_;  // Of all the jobs' phones, in turn.
  std::vector<ReplayCounts> counts_;
};

}  // namespace layercast::inline results
