#include "cluster/feed/uplink/tree.h"

#include <algorithm>

namespace layercast::inline feed {

std::vector<NodeId> regular_candidates(std::uint32_t host, std::uint32_t hosts) {
  std::vector<NodeId> candidates;
  if (host < kFanOut) {
    for (std::uint32_t tower = 0; tower < kTowers; ++tower) {
      candidates.push_back({RoleKind::kTower, tower});
    }
    if (hosts > 1) candidates.push_back({RoleKind::kHost, (host + 1) % std::min(hosts, kFanOut)});
    return candidates;
  }

  const std::uint32_t parent = host / kFanOut - 1;
  std::uint32_t tier_start = 0;
  std::uint32_t tier_size = kFanOut;
  while (parent >= tier_start + tier_size) {
    tier_start += tier_size;
    tier_size *= kFanOut;
  }
  // Each host of the first tier heads one branch, an equal stretch of every tier.
  const auto branches_on = [&](std::uint32_t branches) {
    const std::uint32_t place = parent - tier_start + branches * (tier_size / kFanOut);
    return NodeId{RoleKind::kHost, tier_start + place % tier_size};
  };
  constexpr std::uint32_t kOthers = kFanOut - 1;
  return {branches_on(0), branches_on(1 + host % kOthers),
          branches_on(1 + (host + kOthers / 2) % kOthers)};
}

}  // namespace layercast::inline feed
