#include "results/evidence/run_end.h"

#include <algorithm>

namespace layercast::inline results {

RunEnd::RunEnd(const Scenario& scenario, const Holdings& holdings,
               std::span<const Incarnation> records,
               const std::function<bool(std::uint32_t)>& was_heard)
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

  // The mark may rest on a frozen clock, or another tower may have gone on. So a segment has aired
  // if a tower sent it and a host sealed it. Either alone can run past the end.
  RangeSet sent;
  RangeSet sealed;
  for (const auto& [writer, held] : holdings) {
    (writer.first < kFirstTowerWriter ? sealed : sent).add(held);
  }
  const std::uint32_t marked = aired_;
  // That tower may have died with its records.
  for (std::uint32_t segment = marked; was_heard && segment < scenario.segments; ++segment) {
    if (sealed.contains(segment) && !sent.contains(segment) && was_heard(segment))
      sent.add(Range::only(segment));
  }
  const RangeSet later =
      sent.shared_with(sealed).shared_with(RangeSet({marked, scenario.segments}));
  if (!later.empty()) aired_ = later.ranges().back().end;
  is_early_ = !later.contains(scenario.segments - 1);
  if (!is_early_) return;

  // The end came no sooner than the frame before the marked one.
  const SegmentTimes times = scenario.times();
  const std::uint64_t under_way = times.time_allowed() / times.frame_length() + 2;
  unfinished_.add({marked - std::min<std::uint64_t>(marked, under_way), scenario.segments});
}

RangeSet RunEnd::due_from(std::uint32_t host) const {
  const bool has_left = is_early_ && sealed_.contains(host);
  return RangeSet({0, has_left ? std::min(aired_, sealed_.at(host)) : aired_});
}

}  // namespace layercast::inline results
