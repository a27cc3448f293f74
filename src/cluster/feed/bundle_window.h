// The bundles that a node holds, as the very bytes in which they travel.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/feed/protocol/message.h"
#include "core/base/ranges.h"

namespace layercast::inline feed {

class BundleWindow {
 public:
  const RangeSet& held() const { return held_; }

  // None of the slots may be held yet. The result lives until the bundle is forgotten.
  const std::string& add(Range slots, std::string bytes);

  // The bundle that starts at this slot, or null.
  const std::string* find(SlotNumber first_slot) const;
  // The first slots of those that start at any of these, oldest first.
  std::vector<SlotNumber> starts_among(const RangeSet& slots) const;

  // The slot must be the first of its bundle.
  void forget_before(SlotNumber slot);

 private:
  std::map<SlotNumber, std::string> bundles_;
  RangeSet held_;
};

}  // namespace layercast::inline feed
