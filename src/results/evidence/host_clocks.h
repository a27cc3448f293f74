// What hosts' marks say of their clocks. A layer counts only if a reading of the run time shows
// that it was decoded in time: its batch's own, or one in a mark. One that speaks for a single
// tower is enough unless the other was on air too.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "core/scenario/run_settings.h"
#include "results/format/batch.h"
#include "results/storage/report_store.h"

namespace layercast::inline results {

// The target layer of each of that host's phones, in that segment.
std::vector<std::uint32_t> targets_by_seat(const RunSettings& settings, std::uint32_t host,
                                           std::uint32_t segment);

// All that a mark with a reading says.
struct HostReading {
  std::uint32_t host = 0;
  std::uint64_t boot = 0;
  ClockReading reading;
};
inline HostReading reading_in(const Incarnation& record) {
  return {record.host, record.mark->boot, *record.mark->reading};
}

class HostClocks {
 public:
  // Keeps a reference to the settings. `readings` are those that are not among the records.
  HostClocks(const RunSettings& settings, const Holdings& holdings,
             std::span<const Incarnation> records, std::span<const HostReading> readings = {});

  // As Batch::mark_frozen(), if it may have been sealed by a clock that had stood still. A pause
  // that was only a leap of the clock, and took the place of a crash's gap, becomes that gap.
  // Either loses its guests, as does a batch that is not confirmed.
  void note_freeze(Batch& batch) const;

  // Of one segment. Processes of one disk follow each other, and none plays a segment that began
  // before it did. So if one has a confirmed layer, any other went by a wrong clock, and its
  // batch only stands for a gap.
  void expose_wrong_clocks(std::span<Batch> batches) const;

  bool is_confirmed(const Batch& batch) const;
  // Otherwise its phones lose their layers, and the present ones are kInDoubt. Those that finished
  // at their target or above are absent instead if their host never got a reading again, because it
  // was killed or cut off while that reading was due.
  //
  // Only kFormatOf07 needs `segment`, in place of precedence.h. A phone there takes the outcome of
  // its host's confirmed batch if that has no more layers, and is no absence that hides a miss.
  void demand_confirmation(Batch& batch, bool is_cut_off,
                           std::span<const Batch> segment = {}) const;
  // Those for which its host listened in vain while it waited for that reading, if it heard none.
  CollectorSet collectors_silent_after(const Batch& batch) const;

 private:
  bool has_a_sure_layer(const Batch& batch) const;
  // Whether the first's process ran on the second's disk, at some time after it.
  bool follows(const Batch& later, const Batch& earlier) const;
  TowerSet towers_outlasting(std::uint32_t segment) const;
  std::span<const ClockReading> readings_after(const Batch& batch) const;
  Absence what_kept_readings_from(const Batch& batch, bool is_cut_off) const;

  const RunSettings& settings_;
  std::array<RangeSet, kTowerWriters> recorded_;  // The segments, by each tower.
  // By host and incarnation.
  std::map<std::pair<std::uint32_t, IncarnationId>, RangeSet> frozen_;
  std::map<std::pair<std::uint32_t, IncarnationId>, RangeSet> sealed_ahead_;
  std::set<std::pair<std::uint32_t, IncarnationId>> killed_;
  std::map<std::pair<std::uint32_t, IncarnationId>, IncarnationId> predecessors_;
  // By host, incarnation and segment: see Incarnation::Mark::Unanswered.
  std::map<std::tuple<std::uint32_t, IncarnationId, std::uint32_t>, CollectorSet> unanswered_;
  // By host and boot, oldest first.
  std::map<std::pair<std::uint32_t, std::uint64_t>, std::vector<ClockReading>> readings_;
};

// Whether some incarnation's last batch with a layer is unconfirmed, so that a reading may be on
// its way.
bool awaits_clock_readings(const ReportStore& store, const RunSettings& settings);

}  // namespace layercast::inline results
