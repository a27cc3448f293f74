// The shape of the relay tree. Every host works out its own place from its index.
//
//   towers  ->  hosts 0-7  ->  hosts 8-71  ->  hosts 72-583  ->  hosts 584-4679  -> ...
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <vector>

#include "cluster/layout/layout.h"

namespace layercast::inline feed {

inline constexpr std::uint32_t kFanOut = 8;

// The most hosts that a tower feeds: the first tier, and as many that have lost their relays.
inline constexpr std::uint32_t kTowerSeats = 2 * kFanOut;

// A tower or a host.
struct NodeId {
  RoleKind role = RoleKind::kHost;
  std::uint32_t index = 0;

  bool is_tower() const { return role == RoleKind::kTower; }
  auto operator<=>(const NodeId&) const = default;
};

inline std::string name_of(NodeId id) { return Node{id.role, id.index}.name(); }

// The nodes that a host stays linked to, in order of preference.
//
// In the first tier they are both towers and a sibling. Below it they are the host's parent and
// two more of the parent's tier. Those three descend from three different hosts of the first
// tier, and siblings have different ones, so a dead relay's children scatter.
std::vector<NodeId> regular_candidates(std::uint32_t host, std::uint32_t hosts);

}  // namespace layercast::inline feed
