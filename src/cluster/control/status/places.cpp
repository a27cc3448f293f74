#include "cluster/control/status/places.h"

#include <fmt/core.h>

#include "cluster/layout/address.h"
#include "core/coding/checksum.h"

namespace layercast::inline control {

Places places_in(const Layout& layout) {
  Places places{};
  for (std::size_t role = 0; role < places.size(); ++role) {
    std::string text = std::to_string(layout.nodes.size());
    for (const Node& node : layout.with_role(kRoleKinds[role])) {
      text += fmt::format(" {} {}", canonical_address(node.address), node.first_port);
    }
    places[role] = checksum(as_bytes(text)).low;
  }
  return places;
}

bool must_find(RoleKind own, RoleKind other) {
  if (own == RoleKind::kTower) return true;
  return own == RoleKind::kHost ? other != RoleKind::kStore : other == own;
}

}  // namespace layercast::inline control
