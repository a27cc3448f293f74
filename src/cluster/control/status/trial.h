// A tower or host tries a run beside the one on air, which goes on as if nothing had happened. It
// does what it would have to before air time, and undoes it.
#pragma once

#include <cstdint>
#include <string>

#include "cluster/layout/layout.h"
#include "core/coding/plan.h"

namespace layercast::inline control {

struct TrialOrder {
  RunId run = 0;
  std::string settings;  // Serialized.
  // A host starts its receivers even if it could not restart so many in time.
  bool force = false;
};

// Each as in RoleStatus.
struct TrialResult {
  RunId run = 0;
  std::string obstacle;
  std::uint32_t most_receivers = 0;
};

// It blocks, so it belongs on a worker's thread. Whatever goes wrong is the obstacle.
TrialResult try_run(const TrialOrder& order, const Node& self, const Path& data_directory);

}  // namespace layercast::inline control
