#pragma once

namespace layercast::inline results {

enum class DatabaseAccess {
  kReadOnly,
  kReadWrite,
  // Reads, for a process that has the file to itself. It syncs what it finds, and needs no room.
  kReadAlone,
};

}  // namespace layercast::inline results
