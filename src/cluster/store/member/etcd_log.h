#pragma once

#include <cstdint>

#include "core/base/files.h"

namespace layercast::inline store {

// Marks every entry in the write-ahead log of a stopped etcd 3.4 as committed, and returns the last
// one's term. etcd syncs an entry before it counts, but the mark only with a later one, and as a
// cluster of one it drops what lacks the mark. `files` is its data directory.
std::uint64_t commit_whole_log(const Path& files);

}  // namespace layercast::inline store
