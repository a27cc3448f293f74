// A collector takes reports from the hosts and the other collectors, and gives them to the other
// collectors and the operator. It is ready, and answers the operator, once it has caught up.
//
// Each member of the store runs one too, as a depot: see depositor.h. A depot acknowledges nothing
// and fetches nothing. Collectors fetch from it, as from each other.
#pragma once

#include <memory>

#include "cluster/node/role.h"

namespace layercast::inline collector {

std::unique_ptr<Role> start_collector(const NodeContext& context);

}  // namespace layercast::inline collector
