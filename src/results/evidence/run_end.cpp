#include "results/evidence/run_end.h"

#include <algorithm>

#include "results/format/lead.h"

namespace layercast::inline results {

RunEnd::RunEnd(const Scenario& scenario, const Holdings& holdings,
               std::span<const Incarnation> records)
    : aired_(scenario.segments) {
  for (const Incarnation& record : records) {
    if (!record.mark || !record.mark->ended_before) continue;
    if (record.host < kFirstTowerWriter) {
      sealed_[record.host] = std::max(sealed_[record.host], *record.mark->ended_before);
    } else {
      is_early_ = true;
      aired_ = std::min(aired_, *record.mark->ended_before);
    }
  }
  if (!is_early_) return;

  // A tower that has sent more than it would ahead of the air did not hear of the end, and went on.
  const SegmentTimes times = scenario.times();
  const std::uint64_t ahead = aired_ + (kLead - Duration(1)) / times.frame_length() + 1;
  for (const auto& [writer, held] : holdings) {
    if (writer.first < kFirstTowerWriter || ahead >= scenario.segments) continue;
    const RangeSet later = held.shared_with(RangeSet({ahead, scenario.segments}));
    if (!later.empty()) aired_ = std::max<std::uint32_t>(aired_, later.ranges().back().end);
  }

  // The end came within the frame of the last segment that aired.
  const std::uint64_t under_way = times.time_allowed() / times.frame_length() + 2;
  unfinished_.add({aired_ - std::min<std::uint64_t>(aired_, under_way), scenario.segments});
}

RangeSet RunEnd::due_from(std::uint32_t host) const {
  const bool has_left = is_early_ && sealed_.contains(host);
  return RangeSet({0, has_left ? std::min(aired_, sealed_.at(host)) : aired_});
}

}  // namespace layercast::inline results
