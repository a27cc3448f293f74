#pragma once

#include <memory>

#include "node/role.h"

namespace layercast {

struct TowerOptions {
  // Propose plans as if losses were independent. What goes on air is still the stored plan.
  bool assume_independent = false;
};

std::unique_ptr<Role> start_tower(const NodeContext& context, const TowerOptions& options);

}  // namespace layercast
