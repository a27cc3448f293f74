#pragma once

#include <memory>

#include "node/role.h"

namespace layercast {

std::unique_ptr<Role> start_store(const NodeContext& context);

}  // namespace layercast
