#pragma once

#include "cluster/node/role.h"
#include "cluster/store/member/ledger.h"

namespace layercast::inline store {

// Moves the records that release 0.2.0 left in the data directory, if any, to the ledger. It
// blocks, and may be repeated after a crash. Throws MachineFailure if they cannot be read, and
// leaves them.
void import_old_records(const NodeContext& context, Ledger& ledger);
// Whether that has yet to be done for this data directory.
bool has_old_records(const Path& directory);

}  // namespace layercast::inline store
