#include "cluster/feed/uplink/tree.h"

#include <algorithm>

#include "core/base/bytes.h"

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

std::vector<std::uint32_t> streams_to_allow_for(std::uint32_t hosts) {
  std::vector<std::uint32_t> streams(hosts);
  std::vector<std::uint32_t> adopted(hosts);
  for (std::uint32_t host = 0; host < hosts; ++host) {
    const std::vector<NodeId> candidates = regular_candidates(host, hosts);
    if (host < kFanOut) {
      streams[host] += kTowers;
      if (hosts > 1) ++adopted[candidates.back().index];
    } else {
      ++streams[host];
      ++streams[candidates[0].index];
      ++adopted[candidates[1].index];
    }
  }
  // Without the first tier, the hosts that take its seats feed the rest of the second.
  const std::uint32_t orphans =
      std::clamp(hosts, kTowerSeats, kFanOut * (kFanOut + 1)) - kTowerSeats;
  for (std::uint32_t host = 0; host < hosts; ++host) {
    const bool in_reserve = kFanOut <= host && host < kTowerSeats;
    streams[host] +=
        std::max<std::uint32_t>(adopted[host], in_reserve ? divide_up(orphans, kFanOut) : 0);
  }
  return streams;
}

TreePlaces::TreePlaces(std::uint32_t hosts, std::span<const std::uint32_t> left_out)
    : hosts_(hosts), taking_part_(hosts - left_out.size()) {
  std::uint32_t last = hosts;
  for (const std::uint32_t away : left_out) {
    if (away >= taking_part_) break;
    while (std::ranges::binary_search(left_out, --last)) continue;
    swaps_.insert({{away, last}, {last, away}});
  }
}

std::uint32_t TreePlaces::swapped(std::uint32_t index) const {
  const auto found = swaps_.find(index);
  return found != swaps_.end() ? found->second : index;
}

std::uint32_t TreePlaces::places_for(std::uint32_t host) const {
  return swapped(host) < taking_part_ ? taking_part_ : std::max(hosts_, host + 1);
}

std::vector<NodeId> TreePlaces::parents_of(std::uint32_t host) const {
  std::vector<NodeId> parents = regular_candidates(swapped(host), places_for(host));
  for (NodeId& parent : parents) parent = swapped(parent);
  return parents;
}

}  // namespace layercast::inline feed
