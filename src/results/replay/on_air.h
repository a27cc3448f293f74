// Replays a run's absent outcomes while it is on air, so that its verdict finds most of them in the
// store. Nothing rests on that: the verdict decodes whatever is lacking.
#pragma once

#include <sys/types.h>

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

// A program that uses OnAirReplays must call this if it is started under that name. It runs those
// rounds for good, in time that no other thread wants, and on at most a quarter of the cores.
inline constexpr const char* kReplayerName = "layercast-replays";
void replay_in_idle_time(const Path& run_directory);

// Has that done from the first trouble of a node, for as long as it lives. It takes a process of
// its own, since no process can end before its idle threads have had a turn.
class OnAirReplays {
 public:
  explicit OnAirReplays(const Path& run_directory);
  OnAirReplays(const OnAirReplays&) = delete;
  OnAirReplays& operator=(const OnAirReplays&) = delete;
  ~OnAirReplays();

 private:
  pid_t process_ = 0;
  std::jthread thread_;
};

}  // namespace layercast::inline results
