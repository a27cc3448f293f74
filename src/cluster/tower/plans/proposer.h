// Plans a segment, for the store to accept or overrule. It blocks, so it belongs on a worker's
// thread.
#pragma once

#include <cstdint>
#include <optional>

#include "cluster/tower/tower.h"
#include "core/planner/planner.h"
#include "core/scenario/run_settings.h"

namespace layercast::inline tower {

class Proposer {
 public:
  explicit Proposer(const TowerOptions& options) : options_(options) {}

  // It costs nothing to ask for the same segment again. Throws an Error if there can be no plan.
  const Plan& propose(const RunSettings& settings, std::uint32_t segment);

 private:
  TowerOptions options_;
  // Those of the run last planned for.
  RunId run_ = 0;
  Scenario scenario_;
  std::optional<Planner> planner_;
  std::optional<Plan> proposal_;
};

}  // namespace layercast::inline tower
