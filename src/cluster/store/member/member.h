// A store member: it runs etcd, and recovers from any fault together with the other two.
// recovery.h has the rules. The data directory holds:
//
//   ledger.db      the member's own copy of the records
//   etcd-scratch/  the running etcd's files. No second process is ever started on them.
//   etcd.log
#pragma once

#include <memory>

#include "cluster/node/role.h"

namespace layercast::inline store {

// Throws MachineFailure if etcd is not installed, and BadInput if the keys do not fit the layout.
std::unique_ptr<Role> start_store(const NodeContext& context);

}  // namespace layercast::inline store
