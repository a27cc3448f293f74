#pragma once

#include <memory>

#include "node/role.h"

namespace layercast {

std::unique_ptr<Role> start_collector(const NodeContext& context);

}  // namespace layercast
