#pragma once

#include <memory>

#include "cluster/node/role.h"

namespace layercast::inline tower {

struct TowerOptions {
  // Propose plans as if losses were independent. What goes on air is still the stored plan.
  // It gives two towers rival plans, and so tests that a segment gets only one. It is off, because
  // such plans fall short. Turn it on only for that test. See journal/decisions/checker.md.
  bool assume_independent = false;
};

std::unique_ptr<Role> start_tower(const NodeContext& context, const TowerOptions& options);

}  // namespace layercast::inline tower
