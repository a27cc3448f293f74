// The shape of the relay tree. Every host works out its own place: see TreePlaces. In this folder,
// a host goes by its place.
//
//   towers  ->  hosts 0-7  ->  hosts 8-71  ->  hosts 72-583  ->  hosts 584-4679  -> ...
#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <span>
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

// For each place, the streams in and out that its host must have room for: its own, its children's,
// and those of the hosts that turn to it first when their relays fail.
std::vector<std::uint32_t> streams_to_allow_for(std::uint32_t hosts);

// A host's place is its index, but each that is left out swaps with one of the last. So no host
// with phones is below one that is away, and all the others keep their places.
class TreePlaces {
 public:
  // `left_out` is in order.
  explicit TreePlaces(std::uint32_t hosts, std::span<const std::uint32_t> left_out = {});

  // A host's place, or a place's host.
  std::uint32_t swapped(std::uint32_t index) const;
  NodeId swapped(NodeId id) const {
    return {id.role, id.is_tower() ? id.index : swapped(id.index)};
  }
  // The places that this host may read from: those that are left out only if it is one of them.
  // A host that was added later comes after them all.
  std::uint32_t places_for(std::uint32_t host) const;
  // Its regular candidates, as hosts and towers.
  std::vector<NodeId> parents_of(std::uint32_t host) const;

  bool operator==(const TreePlaces&) const = default;

 private:
  std::uint32_t hosts_;
  std::uint32_t taking_part_;
  std::map<std::uint32_t, std::uint32_t> swaps_;
};

}  // namespace layercast::inline feed
