// Turns a segment's number into its one plan, by planning it and asking the store. It blocks, so
// it belongs on a worker's thread.
#pragma once

#include <cstdint>
#include <optional>

#include "cluster/node/role.h"
#include "cluster/store/store_client.h"
#include "cluster/tower/tower.h"
#include "core/planner/planner.h"

namespace layercast::inline tower {

class Committer {
 public:
  Committer(const NodeContext& context, const TowerOptions& options);

  // The plan that the store's log proves stored. It proposes `known` if there is one, so that a
  // store that has lost a plan gets the same one back. Throws StoreUnreachable if it is worth
  // trying again, and another Error if not.
  Plan commit(const RunSettings& settings, std::uint32_t segment, const std::optional<Plan>& known);

 private:
  const Plan& propose(const RunSettings& settings, std::uint32_t segment);

  TowerOptions options_;
  StoreClient store_;
  // Those of the run last planned for.
  RunId run_ = 0;
  Scenario scenario_;
  std::optional<Planner> planner_;
  std::optional<Plan> proposal_;
};

}  // namespace layercast::inline tower
