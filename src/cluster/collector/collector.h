// A collector takes reports from the hosts and the other collectors, and gives them to the other
// collectors and the operator. It is ready, and answers the operator, once it has caught up.
#pragma once

#include <memory>

#include "cluster/node/role.h"

namespace layercast::inline collector {

std::unique_ptr<Role> start_collector(const NodeContext& context);

}  // namespace layercast::inline collector
