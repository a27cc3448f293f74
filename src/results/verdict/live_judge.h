// Judges a run in progress again and again, in a time that does not grow with the run.
//
//   | settled: counted once | open: counted again at each look, on a copy |
//
// A segment is settled once it has its plan and every host's outcomes, and the log has had time to
// name its faults. So that a host that never comes back holds up nothing, only so many stay open.
// A report that comes later still counts in compute_verdict(), but not here.
#pragma once

#include <cstdint>
#include <set>

#include "results/verdict/evidence.h"

namespace layercast::inline results {

class LiveJudge {
 public:
  // A few seconds of a core.
  static constexpr std::uint32_t kOutcomesPerLook = 1 << 30;

  // Keeps a reference to the directory.
  explicit LiveJudge(const RunDirectory& run, std::uint32_t outcomes_per_look = kOutcomesPerLook);
  LiveJudge(const LiveJudge&) = delete;
  LiveJudge& operator=(const LiveJudge&) = delete;

  // Up to the last segment that has a batch, unless more are new than one look takes. It uses no
  // other thread, since the run needs the cores.
  Verdict look();

 private:
  bool is_whole(const SegmentOutcomes& outcomes) const;

  const RunDirectory& run_;
  const std::uint32_t segments_per_look_;
  const std::set<std::uint32_t> written_off_;
  const Bands bands_;
  PhoneHistories histories_;
  Evidence settled_;
};

}  // namespace layercast::inline results
