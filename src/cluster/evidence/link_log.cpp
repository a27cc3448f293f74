#include "cluster/evidence/link_log.h"

namespace layercast::inline evidence {

void LinkLog::note(const RangeSet& linked, Instant now) {
  if (entries_.empty() || entries_.back().linked != linked) {
    entries_.push_back({entries_.empty() ? Instant::min() : entries_.back().to, now, linked});
  }
  entries_.back().to = now;
}

RangeSet LinkLog::between(Instant from, Instant to) const {
  RangeSet linked;
  for (const Entry& entry : entries_) {
    if (entry.from <= to && from <= entry.to) linked.add(entry.linked);
  }
  return linked;
}

void LinkLog::forget_before(Instant instant) {
  while (entries_.size() > 1 && entries_.front().to < instant) entries_.pop_front();
}

}  // namespace layercast::inline evidence
