#include "cluster/host/inquiry.h"

#include <utility>

namespace layercast::inline host {
namespace {

// The feed numbers slots through the run, and a batch within its segment.
RangeSet renumbered(const RangeSet& slots, SlotNumber old_first, SlotNumber new_first) {
  RangeSet numbers;
  for (const Range range : slots.ranges()) {
    numbers.add({range.begin - old_first + new_first, range.end - old_first + new_first});
  }
  return numbers;
}

}  // namespace

void Inquiry::open(Batch batch, RangeSet overdue) {
  cases_.push_back({std::move(batch), std::move(overdue)});
}

std::optional<Batch> Inquiry::close_next() {
  if (cases_.empty()) return std::nullopt;
  const SlotNumber first = SlotNumber{cases_.front().batch.segment} * scenario_.budget;
  const RangeSet asked = renumbered(cases_.front().overdue, 0, first);
  const FeedEvidence evidence = feed_.evidence(asked);
  if (evidence.undecided) return std::nullopt;

  Case closed = std::move(cases_.front());
  cases_.pop_front();
  Batch& batch = closed.batch;
  const RangeSet aired = renumbered(evidence.known_aired.shared_with(asked), first, 0);
  batch.known_aired.add(aired.shared_with(batch.missing_slots));
  batch.isolated = evidence.isolated;
  if (batch.isolated) batch.overdue_slots = std::move(closed.overdue);
  // Those after the segment too: this host may have had the last slots that others just missed.
  batch.outages = feed_.outages();
  std::erase_if(batch.outages, [&](const Outage& outage) {
    return outage.to + kLongestRecovery < scenario_.start_of(batch.segment);
  });
  return std::move(batch);
}

}  // namespace layercast::inline host
