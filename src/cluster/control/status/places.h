// Whether the running nodes agree on where the cluster's nodes are. Each goes by the cluster.toml
// that it read as it started.
#pragma once

#include <array>
#include <cstdint>

#include "cluster/layout/layout.h"

namespace layercast::inline control {

// For each role, a digest of its nodes' addresses and ports, and of the cluster's size.
using Places = std::array<std::uint64_t, kRoleKinds.size()>;

Places places_in(const Layout& layout);

// Whether a node of the first role must know where those of the second are.
bool must_find(RoleKind own, RoleKind other);

}  // namespace layercast::inline control
