// A receiver decides when its phones are played: as soon as the host has published a block, the
// receiver's wave has come and its lane is free, one cohort after another. The segment with the
// earliest deadline comes first, and is abandoned at that deadline.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "cluster/receiver/phone_share.h"
#include "cluster/receiver/player.h"
#include "cluster/receiver/result_table.h"
#include "cluster/receiver/ring.h"
#include "cluster/receiver/wave_lane.h"
#include "core/scenario/run_settings.h"

namespace layercast::inline receiver {

class Receiver {
 public:
  // Keeps references to the settings, the ring, the table and the lane. `waves` is from
  // waves_for(), and a lone wave needs no lane.
  Receiver(const RunSettings& settings, const PhoneShare& share, RingReader& ring,
           ResultTable& table, std::uint32_t waves, WaveLane* lane, Clocks clocks = {});

  // Plays a cohort, if one is due and the lane is free. Returns for how long nothing will be due,
  // unless the ring's bell rings, or nothing once the run is over.
  std::optional<Duration> work();

  // Works, and then sleeps for that long or for the lane. Returns false once the run is over.
  bool step();

  void free_scratch() { player_.free_scratch(); }

 private:
  void update_passes(const Schedule& schedule, Instant now);
  Duration until_due(std::uint32_t segment, const Schedule& schedule, Instant now) const;

  const Scenario& scenario_;
  const std::uint32_t number_;
  const std::uint32_t waves_;
  RingReader& ring_;
  ResultTable& table_;
  WaveLane* lane_;
  std::function<Instant()> now_;
  Player player_;
  std::deque<Pass> passes_;  // Those that are not over, in the order of their deadlines.
  std::uint32_t next_segment_ = 0;
};

}  // namespace layercast::inline receiver
