// A tower's own disk: the settings of its run, and the stored plans that it has yet to air. It
// holds only what the store has confirmed, so an old or empty cache can cost air time but never
// yields a wrong plan.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "core/base/error.h"
#include "core/base/files.h"
#include "core/coding/plan.h"
#include "core/scenario/run_settings.h"
#include "results/storage/plan_store.h"

namespace layercast::inline tower {

// One thread at a time may use an object.
class PlanCache {
 public:
  struct Contents {
    RunSettings settings;
    std::vector<Plan> plans;
  };

  explicit PlanCache(const Path& directory);

  // Nothing if the cache is empty or damaged. Throws BadInput for plans in a newer format.
  std::optional<Contents> load();

  // Adds the plans, and drops other runs and the segments before `oldest`. Returns after the sync,
  // or throws MachineFailure.
  void keep(const RunSettings& settings, std::span<const Plan> plans, std::uint32_t oldest);
  // The same without any plans.
  void turn_to(const RunSettings& settings);
  // Also after a failure of that: nothing is left from which an earlier run could be aired.
  bool has_left_runs_before(const RunSettings& settings) const;

 private:
  Path settings_file_;
  Path plans_file_;
  // Whose settings and plans the two files are known to hold.
  std::optional<RunId> run_;
  std::optional<PlanStore> plans_;
};

}  // namespace layercast::inline tower
