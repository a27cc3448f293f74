#include "cluster/control/registry/follower.h"

#include <algorithm>
#include <utility>

namespace layercast::inline control {
namespace {

// One more registry is dialled after this, unless a machine has answered. A process that has just
// started may know of no node that is still in its place, so it waits only for kDialStagger.
constexpr Duration kWaitForMachine = std::chrono::milliseconds(200);
// Then its process gets this long.
constexpr Duration kWaitForProcess = std::chrono::milliseconds(700);

}  // namespace

RegistryFollower::RegistryFollower(Loop& loop, Network& network, const Layout& layout,
                                   const Node* self, Ways ways)
    : loop_(loop),
      network_(network),
      layout_(layout),
      self_(self),
      ways_(ways),
      first_search_(loop.every(kDialStagger, [this] { tend(); })),
      beats_(loop.every(kWaitForMachine, [this] { tend(); })) {
  if (self != nullptr) doubt_own_address(*self);
  // Commits wait for the members, so those are spared the hosts' handshakes.
  for (const RoleKind role : {RoleKind::kCollector, RoleKind::kStore}) {
    const std::vector<Node> nodes = layout.with_role(role);
    const std::size_t first = self != nullptr ? self->index % nodes.size() : 0;
    std::ranges::rotate_copy(nodes, nodes.begin() + first, std::back_inserter(keepers_));
  }
  tend();
}

void RegistryFollower::tend() {
  const auto open = std::ranges::find_if(links_, &Link::is_open, &RegistryLink::link);
  if (open != links_.end()) {
    links_.remove_if([kept = &*open](const RegistryLink& link) { return &link != kept; });
    was_linked_ = true;
    return first_search_.reset();
  }
  if (std::exchange(was_linked_, false)) links_.clear();
  const auto opening = std::ranges::find_if(
      links_, [](RegistryLink& one) { return one.first_answered_within(kWaitForProcess); });
  if (opening != links_.end()) {
    // It is just far away, and those that were dialled meanwhile are spared their handshakes.
    while (&links_.back() != &*opening && !links_.back().link().is_connected()) links_.pop_back();
  } else if (links_.size() < keepers_.size()) {
    links_.emplace_back(loop_, network_, layout_, self_, keepers_[links_.size()],
                        std::bind_front(&RegistryFollower::hear, this));
  } else {
    first_search_.reset();
  }
}

void RegistryFollower::hear(const RegistryEntry& entry) {
  probes_.erase(entry.node);
  if (ways_ == Ways::kShared || entry.moves > 0 || entry.location == entry.node->location()) {
    entry.node->note_location(entry.location);
  } else {
    probes_.try_emplace(entry.node, network_, *entry.node, entry.location);
  }
}

}  // namespace layercast::inline control
