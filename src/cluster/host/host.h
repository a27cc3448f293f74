// A host relays the feed, runs receivers on it, and reports their phones' outcomes. It must be
// started on a thread that lives as long as it does, since its receivers die with that thread.
#pragma once

#include <memory>

#include "cluster/node/role.h"

namespace layercast::inline host {

std::unique_ptr<Role> start_host(const NodeContext& context);

}  // namespace layercast::inline host
