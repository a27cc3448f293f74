#pragma once

#include "cluster/layout/layout.h"
#include "core/base/files.h"

namespace layercast::inline node {

// Makes `path` this node's data directory, and keeps other processes out of it while the returned
// descriptor is open. Throws BadInput if it belongs to another node or cluster, holds
// files that the node would take for its own, or is in a newer format, and MachineFailure if it is
// in use.
[[nodiscard]] Descriptor claim_data_directory(const Path& path, const Layout& layout,
                                              const Node& node);

}  // namespace layercast::inline node
