#include "results/format/stored_ranges.h"

#include "core/base/error.h"
#include "results/format/report.pb.h"

namespace layercast::inline results {

wire::StoredRanges to_stored(const RangeSet& set) {
  wire::StoredRanges stored;
  std::uint64_t reached = 0;
  for (const Range range : set.ranges()) {
    stored.add_runs(range.begin - reached);
    stored.add_runs(range.size());
    reached = range.end;
  }
  return stored;
}

RangeSet from_stored(const wire::StoredRanges& stored) {
  RangeSet set;
  std::uint64_t reached = 0;
  bool inside = false;
  for (const std::uint64_t run : stored.runs()) {
    if (reached + run < reached) throw BadInput("a stored range is out of bounds");
    if (inside) set.add({reached, reached + run});
    reached += run;
    inside = !inside;
  }
  return set;
}

}  // namespace layercast::inline results
