// Replays a run's absent outcomes while it is on air, so that its verdict finds most of them in the
// store. Nothing rests on that: the verdict decodes whatever is lacking.
#pragma once

#include <cstdint>
#include <optional>
#include <thread>

#include "results/replay/decoding.h"
#include "results/tally/bands.h"

namespace layercast::inline results {

// Follows a growing directory, and reads each segment once.
class ReplayRounds {
 public:
  explicit ReplayRounds(const Path& run_directory);

  // The operator has seen a node struck, dead or silent. Until then hardly any phone is absent.
  bool has_met_trouble() const;
  // Takes the segments that had begun to arrive by the round before, so most have all their
  // reports. A host that has none is replayed too, since its gap shows only when it returns.
  void next(const ReplayEffort& effort);

 private:
  RunDirectory run_;
  std::optional<Bands> bands_;
  std::uint32_t next_segment_ = 0;
  std::uint32_t arrived_ = 0;
};

// Runs those rounds from the first trouble of a node, for as long as it lives. They get only the
// time that no other thread wants, and at most a quarter of the cores.
class OnAirReplays {
 public:
  explicit OnAirReplays(const Path& run_directory);

 private:
  std::jthread thread_;
};

}  // namespace layercast::inline results
