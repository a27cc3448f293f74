// A tower or host tries a run beside the one on air, which goes on as if nothing had happened. It
// does what it would have to before air time, and undoes it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "cluster/control/sizing/room.h"
#include "cluster/layout/layout.h"
#include "core/coding/plan.h"

namespace layercast::inline control {

// As for measure_speed(). A tower needs none of it.
struct TimingOrder {
  // Serialized.
  std::string plan;
  std::string plan_for_a_phone;
  EvenShare share;
  bool beside_a_run = false;
};

struct TrialOrder {
  RunId run = 0;
  std::string settings;  // Serialized and compressed. Without them, only the disk is tried.
  // A host starts its receivers even if it could not restart so many in time.
  bool force = false;
  // The node times its machine instead.
  std::optional<TimingOrder> timing;
};

// The first three as in RoleStatus.
struct TrialResult {
  RunId run = 0;
  std::string obstacle;
  std::uint32_t most_receivers = 0;
  std::optional<MachineSpeed> speed;
};

// It blocks, so it belongs on a worker's thread. Whatever goes wrong is the obstacle. `last_cores`
// are those that this host was last found to get.
TrialResult try_run(const TrialOrder& order, const Node& self, const Path& data_directory,
                    std::optional<double> last_cores);

}  // namespace layercast::inline control
