// The run time on a node's disk. It is in terms of the boot clock, so it outlasts the process, and
// no reboot.
#pragma once

#include <optional>

#include "cluster/feed/clock/run_clock.h"
#include "core/base/files.h"
#include "core/coding/plan.h"

namespace layercast::inline feed {

struct SavedClock {
  RunId run = 0;
  RunClock clock;
};

// Blocks, and throws an Error if the disk fails.
void save_clock(const Path& data_directory, const SavedClock& saved);

// Nothing if the file is missing, damaged or of another boot.
std::optional<SavedClock> load_clock(const Path& data_directory);

}  // namespace layercast::inline feed
