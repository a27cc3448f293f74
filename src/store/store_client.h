// The store as towers and the operator use it. Calls block, so keep them off a loop's thread.
// Each tries the members in turn for up to `limit`, and throws StoreUnreachable after that, when
// a write may or may not have happened. One thread at a time may use an object.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/error.h"
#include "coding/plan.h"
#include "layout/layout.h"
#include "scenario/run_settings.h"

namespace layercast {

struct StoreUnreachable : MachineFailure {
  using MachineFailure::MachineFailure;
};

class StoreClient {
 public:
  StoreClient(const Layout& layout, const Keys& keys);
  ~StoreClient();

  // Makes this the cluster's run, in place of any earlier one. Returns it with its serial.
  RunSettings begin_run(RunSettings settings, Duration limit);

  // The cluster's run, if its serial is above `known_serial`. The answer may be stale.
  std::optional<RunSettings> newer_run(std::uint64_t known_serial, Duration limit);

  // Stores the proposal unless its segment has a plan. Returns what the log proves stored.
  Plan commit(const Plan& proposal, Duration limit);

  // The stored plans from `first_segment` on, in order. The newest may be left out.
  std::vector<Plan> plans(RunId run, std::uint32_t first_segment, Duration limit);
};

}  // namespace layercast
