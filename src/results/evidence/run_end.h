// Where a run that was stopped or replaced left the air, by the marks of its nodes.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <span>

#include "core/scenario/run_settings.h"
#include "results/format/batch.h"
#include "results/storage/report_store.h"

namespace layercast::inline results {

class RunEnd {
 public:
  // `was_heard` says whether some host heard a plan of that segment.
  RunEnd(const Scenario& scenario, const Holdings& holdings, std::span<const Incarnation> records,
         const std::function<bool(std::uint32_t)>& was_heard = nullptr);

  bool is_early() const { return is_early_; }
  // These have no outcomes, whatever a host that was away says of them.
  bool never_aired(std::uint32_t segment) const { return segment >= aired_; }
  // Those, and the ones whose deadline may not have come by then. Nobody is to blame for their
  // lack.
  const RangeSet& unfinished() const { return unfinished_; }
  // The segments that the host must account for.
  RangeSet due_from(std::uint32_t host) const;

 private:
  bool is_early_ = false;
  std::uint32_t aired_;
  RangeSet unfinished_;
  std::map<std::uint32_t, std::uint32_t> sealed_;  // By each host that has left the run.
};

}  // namespace layercast::inline results
