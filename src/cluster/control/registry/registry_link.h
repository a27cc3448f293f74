#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "cluster/control/registry/news.h"
#include "cluster/net/network.h"

namespace layercast::inline control {

inline bool keeps_registry(RoleKind role) {
  return role == RoleKind::kCollector || role == RoleKind::kStore;
}

// Call it before the node's first RegistryLink. If its IP address is not one of this machine's, it
// has moved or is behind a NAT, and has no address until a registry has seen it.
void doubt_own_address(const Node& self);

// The dialler's end of a link to a registry. It says where its own node is, and says so again
// whenever the registry has that wrong. While the node stands aside, that waits.
class RegistryLink {
 public:
  // Never told of a wrong entry about the node itself.
  using Heard = std::function<void(const RegistryEntry& entry)>;

  // `self` is null for the operator or a supervisor.
  RegistryLink(Loop& loop, Network& network, const Layout& layout, const Node* self,
               const Node& keeper, Heard heard);
  RegistryLink(const RegistryLink&) = delete;
  RegistryLink& operator=(const RegistryLink&) = delete;

  const Link& link() const { return *link_; }
  // Whether the keeper's machine took a connection so lately, and none that an earlier call saw.
  bool first_answered_within(Duration time);

 private:
  void receive(std::string_view message);
  void learn_own_address(const std::string& seen_at);
  void claim();

  Loop& loop_;
  const Network& network_;
  const Layout& layout_;
  const Node* self_;
  const Node keeper_;
  Heard heard_;
  std::unique_ptr<Link> link_;
  std::optional<Instant> answered_at_;
  Instant claimed_at_;
  Subscription correction_;
};

}  // namespace layercast::inline control
