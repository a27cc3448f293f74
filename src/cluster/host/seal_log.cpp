#include "cluster/host/seal_log.h"

#include <utility>

namespace layercast::inline host {

RangeSet SealLog::take_back(const LeapRecord::Behind& behind) {
  RangeSet segments;
  if (std::exchange(last_, behind) == behind) return segments;
  const auto is_suspect = [&](const Seal& seal) {
    return behind.since <= seal.at && seal.at < behind.until && seal.spare < behind.by;
  };
  for (const Seal& seal : seals_) {
    if (is_suspect(seal)) segments.add(Range::only(seal.segment));
  }
  std::erase_if(seals_, is_suspect);
  return segments;
}

}  // namespace layercast::inline host
