#pragma once

#include <memory>

#include "cluster/node/role.h"

namespace layercast::inline tower {

struct TowerOptions {
  // Propose plans as if losses were independent. What goes on air is still the stored plan.
  bool assume_independent = false;
};

std::unique_ptr<Role> start_tower(const NodeContext& context, const TowerOptions& options);

}  // namespace layercast::inline tower
