#include "feed/stripes.h"

#include <fmt/core.h>

#include <algorithm>

#include "feed/tree.h"

namespace layercast {
namespace {

constexpr std::uint32_t kStripes = 4;

}  // namespace

std::string Stripe::service() const {
  return number == 0 ? kFeedService : fmt::format("{}-{}", kFeedService, number);
}

SlotNumber Stripe::next(const AirSchedule& schedule, SlotNumber slot) const {
  while (schedule.bundle_of(slot).begin != slot || !carries(schedule, slot)) {
    slot = schedule.bundle_of(slot).end;
  }
  return slot;
}

RangeSet Stripe::share(const AirSchedule& schedule, const RangeSet& slots) const {
  RangeSet own;
  for (const Range range : slots.ranges()) {
    for (SlotNumber slot = range.begin; slot < range.end;) {
      const SlotNumber end = std::min(range.end, schedule.bundle_of(slot).end);
      if (carries(schedule, slot)) own.add(Range{slot, end});
      slot = end;
    }
  }
  return own;
}

std::vector<Stripe> stripes_of(const Layout& layout) {
  const std::uint32_t hosts = layout.with_role(RoleKind::kHost).size();
  const std::uint32_t count = hosts > kFanOut ? kStripes : 1;
  std::vector<Stripe> stripes;
  for (std::uint32_t number = 0; number < count; ++number)
    stripes.push_back({number, count, hosts});
  return stripes;
}

}  // namespace layercast
