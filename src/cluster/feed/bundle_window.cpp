#include "cluster/feed/bundle_window.h"

namespace layercast::inline feed {

const std::string& BundleWindow::add(Range slots, std::string bytes) {
  held_.add(slots);
  return bundles_.emplace(slots.begin, std::move(bytes)).first->second;
}

const std::string* BundleWindow::find(SlotNumber first_slot) const {
  const auto found = bundles_.find(first_slot);
  return found != bundles_.end() ? &found->second : nullptr;
}

std::vector<SlotNumber> BundleWindow::starts_among(const RangeSet& slots) const {
  std::vector<SlotNumber> found;
  for (const Range range : slots.ranges()) {
    const auto last = bundles_.lower_bound(range.end);
    for (auto next = bundles_.lower_bound(range.begin); next != last; ++next) {
      found.push_back(next->first);
    }
  }
  return found;
}

void BundleWindow::forget_before(SlotNumber slot) {
  bundles_.erase(bundles_.begin(), bundles_.lower_bound(slot));
  held_.remove({0, slot});
}

}  // namespace layercast::inline feed
