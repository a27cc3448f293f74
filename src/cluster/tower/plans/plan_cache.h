// A tower's own disk: the settings of its run, and the stored plans that it has yet to air. It
// holds only what the store has confirmed, so an old or empty cache can cost air time but never
// yields a wrong plan.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "core/base/error.h"
#include "core/base/files.h"
#include "core/coding/plan.h"
#include "core/scenario/run_settings.h"
#include "results/storage/database.h"

namespace layercast::inline tower {

// One thread at a time may use an object.
class PlanCache {
 public:
  struct Contents {
    RunSettings settings;
    std::vector<Plan> plans;
  };

  PlanCache(const Path& directory, std::uint64_t cluster_id);
  ~PlanCache();

  // Nothing if the cache is empty or another cluster's. A damaged one is thrown away. Throws
  // BadInput for a newer format.
  std::optional<Contents> load();

  // Adds the plans, and drops other runs and the segments before `oldest`. Returns after the sync,
  // or throws MachineFailure.
  void keep(const RunSettings& settings, std::span<const Plan> plans, std::uint32_t oldest);

 private:
  Database& database();
  std::optional<Contents> read();
  void write(const RunSettings& settings, std::span<const Plan> plans, std::uint32_t oldest);
  void discard(const DamagedFile& cause);

  Path file_;
  std::uint64_t cluster_id_;
  std::unique_ptr<Database> database_;
};

}  // namespace layercast::inline tower
