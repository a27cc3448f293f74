// Whether a node's disk takes a new file.
#pragma once

#include <optional>
#include <string>

#include "cluster/net/worker.h"
#include "core/base/files.h"

namespace layercast::inline control {

// Tries the disk every few seconds, on a thread of its own.
class DiskWatch {
 public:
  DiskWatch(Loop& loop, Path directory);

  // Empty if all is well.
  std::string trouble() const;

 private:
  void try_after(Duration delay);
  void begin_trial();

  Loop& loop_;
  const Path directory_;
  std::string failure_;
  std::optional<Instant> trying_since_;
  Subscription timer_;
  std::optional<Worker> worker_;
};

}  // namespace layercast::inline control
