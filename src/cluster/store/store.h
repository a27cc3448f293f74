// A store member: it runs etcd, and recovers from any fault together with the other two.
// recovery.h has the rules. The data directory holds:
//
//   etcd/        the running etcd's files. No second process is ever started on them.
//   saved-log    the most advanced log that any etcd has left on this disk.
//   generation   the highest generation that this member has helped to found.
//   etcd.log
#pragma once

#include <memory>

#include "cluster/node/role.h"

namespace layercast::inline store {

// Throws MachineFailure if etcd is not installed, and BadInput if the keys do not fit the layout.
std::unique_ptr<Role> start_store(const NodeContext& context);

}  // namespace layercast::inline store
