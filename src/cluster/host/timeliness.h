// A host's own clock cannot show that a decode was on time, since the machine may have stood still
// with it. This matches decodes with readings of the run time. It touches no clock.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "cluster/host/provable_clock.h"
#include "core/scenario/scenario.h"
#include "os/clock_reading.h"
#include "results/format/batch.h"

namespace layercast::inline host {

class Timeliness {
 public:
  using Readings = std::span<const ClockReading>;

  explicit Timeliness(const Scenario& scenario) : times_(scenario.times()) {}

  // An earlier process may have left batches that only this one's readings can confirm. It was gone
  // by that instant, and a reading from before may be older than its last decode.
  void expect_predecessor(Instant gone_by) { predecessor_gone_by_ = gone_by; }

  // Phones may have decoded the unsealed segment until now, by a block's clock with this origin.
  void note_decoding(std::uint32_t segment, Instant origin, Instant now);
  // Its last layer was verified no later than this after its frame, whatever its other phones did.
  void note_last_decode(std::uint32_t segment, Duration decode_time);
  bool is_confirmed(std::uint32_t segment, Readings readings) const;
  // From the unsealed segment's last decode to its deadline, by a clock with this origin.
  Duration time_to_spare(std::uint32_t segment, Instant origin) const;

  // Flags the batch if it or a guest has a layer that the readings do not confirm for both towers.
  void flag(Batch& batch, Readings readings) const;
  // The same at its seal. Further readings are then awaited for it.
  void add_to(Batch& batch, Readings readings, Instant now);

  // Those readings that must be reported, since they may confirm a flagged batch. The first
  // after each is too, to show that the host was not out of reach.
  std::vector<ClockReading> review(Readings readings);
  // Once each, the segments that are still flagged although they were sealed by then.
  std::vector<std::uint32_t> take_unanswered(Instant sealed_by);
  // Some reading is still to be reported.
  bool is_waiting() const {
    return !flagged_.empty() || (predecessor_gone_by_ && !best_starts_.contains(kBothTowers));
  }
  // The clock by which to time the blocks: see ProvableClock.
  RunClock provable(const RunClock& clock, Readings readings, Instant now);
  // When the latest batch was decoded that is still unconfirmed.
  std::optional<Instant> latest_unconfirmed() const;

 private:
  struct Decoding {
    Instant done_by;
    Instant latest_origin;
  };

  TowerSet timely_for(std::uint32_t segment, Readings readings) const;
  bool note_for_predecessor(const ClockReading& reading);

  SegmentTimes times_;
  std::map<std::uint32_t, Decoding> unsealed_;
  std::map<std::uint32_t, Batch::Unconfirmed> flagged_;  // By segment.
  std::set<Instant> unanswered_;  // Of their instants, the ones that no reading has followed.
  std::map<std::uint32_t, Instant> sealed_at_;  // Of flagged segments, until they are taken.
  ProvableClock provable_;
  std::optional<Instant> predecessor_gone_by_;
  // Run time 0 was no earlier, by the readings that were reported for the predecessor.
  std::map<TowerSet, Instant> best_starts_;
};

}  // namespace layercast::inline host
