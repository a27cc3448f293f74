#include "cluster/tower/plans/plan_cache.h"

#include <spdlog/spdlog.h>

#include "results/storage/checksummed_json.h"
#include "results/storage/damaged_files.h"

namespace layercast::inline tower {

PlanCache::PlanCache(const Path& directory)
    : settings_file_(directory / "run.json"), plans_file_(directory / "plans.db") {}

std::optional<PlanCache::Contents> PlanCache::load() {
  Contents contents;
  try {
    const std::string text = read_file(settings_file_);
    contents.settings = parse_run_settings(without_checksum(text));
    if (!passes_checksum(text, contents.settings.id)) return std::nullopt;
  } catch (const BadInput&) {
    return std::nullopt;
  }
  try {
    contents.plans = plans_.emplace(plans_file_).all();
    // A backup of a running tower may have caught the two files in different runs.
    for (const Plan& plan : contents.plans) {
      if (plan.run != contents.settings.id) throw DamagedFile("they are of another run");
    }
    run_ = contents.settings.id;
    return contents;
  } catch (const MachineFailure& error) {
    spdlog::warn("starting without the plans on disk: {}", error.what());
    return std::nullopt;
  }
}

void PlanCache::keep(const RunSettings& settings, std::span<const Plan> plans,
                     std::uint32_t oldest) {
  turn_to(settings);
  try {
    plans_->add(plans, oldest);
  } catch (const DamagedFile&) {
    run_.reset();
    throw;
  }
}

bool PlanCache::has_left_runs_before(const RunSettings& settings) const {
  std::error_code unknown;
  return run_ == settings.id || (!exists(plans_file_, unknown) && !unknown);
}

// The old plans go first, so that a crash cannot leave them beside the new settings.
void PlanCache::turn_to(const RunSettings& settings) {
  if (run_ == settings.id) return;
  run_.reset();
  plans_.emplace(plans_file_);
  remove_database(plans_file_);
  write_file(settings_file_, with_checksum(serialize(settings), settings.id));
  run_ = settings.id;
}

}  // namespace layercast::inline tower
