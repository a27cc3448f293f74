#include "cluster/control/registry/follower.h"

#include <algorithm>
#include <utility>

namespace layercast::inline control {
namespace {

// One more registry is dialled after this, unless a machine has answered.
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
    return;
  }
  if (std::exchange(was_linked_, false)) links_.clear();
  const Instant now = BootClock::now();
  const bool is_opening = !links_.empty() && links_.back().link().connected_at() >= dialled_at_ &&
                          now - dialled_at_ < kWaitForProcess;
  if (links_.size() == keepers_.size() || is_opening) return;
  dialled_at_ = now;
  links_.emplace_back(loop_, network_, layout_, self_, keepers_[links_.size()],
                      [this](const RegistryEntry& entry) {
                        const bool keeps_own_way = ways_ == Ways::kOwn && entry.moves == 0;
                        if (!keeps_own_way) entry.node->note_location(entry.location);
                      });
}

}  // namespace layercast::inline control
