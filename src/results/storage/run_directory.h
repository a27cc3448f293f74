// The directory that --out names: all that is kept of one run.
#pragma once

#include <cstdint>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "core/base/files.h"
#include "core/coding/plan.h"
#include "core/scenario/run_settings.h"
#include "results/storage/report_store.h"
#include "results/storage/run_log.h"

namespace layercast::inline results {

class PlanStore;

// Other processes may read the directory while one writes to it.
class RunDirectory {
 public:
  // Also if its settings cannot be read, which open() then explains.
  static bool holds_run(const Path& path);
  // Throws BadInput if `path` already holds a run. It changes nothing.
  static void refuse_if_taken(const Path& path);
  // Of two that race for one path, one throws BadInput.
  static RunDirectory create(const Path& path, const RunSettings& settings);
  // Throws BadInput if `path` holds no run, or one whose settings are damaged or in a newer format.
  static RunDirectory open(const Path& path);

  // Undoes create(), for a run that never went on air. Nothing else may follow it.
  void discard();

  // Throws MachineFailure if the directory was removed, or has since been given to another run.
  void refuse_if_gone() const;

  // Writes an earlier release's settings again in today's format, so that it refuses the directory.
  // It would pass over any reports of today's format, and judge the rest.
  void upgrade();

  const Path& path() const { return path_; }
  const RunSettings& settings() const { return settings_; }
  // Only for this object: the stored run keeps its own.
  void try_player(const VideoPlayer& player) { settings_.scenario.player = player; }

  // The ReportStore that simulate writes, and that run fills from the collectors.
  Path outcomes_file() const;
  // A local run's data directory for a node. Outcomes are read from the union of
  // outcomes_file() and every collector's kReportsFile in these.
  Path node_directory(const std::string& node) const;
  // outcomes_file(), and the collectors' files that exist.
  std::vector<Path> report_files() const;
  // See ReplayStore.
  Path replays_file() const;
  // Reads all of outcomes_file(), which must exist.
  bool has_sound_outcomes() const;
  // To write to, so it asks refuse_if_gone() first, as write_log() and write_off() do.
  Path page_file() const;

  // A segment keeps the first plan that it was given. Any thread may call these two.
  void add_plans(std::span<const Plan> plans);
  // Throws BadInput if the stored plan is damaged, or is not of this run.
  std::optional<Plan> plan(std::uint32_t segment) const;
  // Reads every plan, and returns the segments that have one. Nothing if there is any damage.
  std::optional<RangeSet> verified_plans() const;
  // Drops the damaged plans, so that they can be added again. Their file is kept.
  void salvage_plans();

  // Reports come in no order that would make a part of them safe to judge. So from the first of
  // these calls to the second, the directory says that it is partly copied.
  void begin_copy();
  void end_copy();
  bool is_partly_copied() const;

  void write_log(const RunLog& log);
  // Throws BadInput if the file is damaged, as does written_off().
  RunLog log() const;
  // A fetched run has none, and its log() is empty.
  bool has_log() const;

  // Gives up on these hosts' unreported outcomes, from now on. Hosts are counted from 0 here.
  // Several processes may do so at once.
  void write_off(std::set<std::uint32_t> hosts);
  std::set<std::uint32_t> written_off() const;

 private:
  RunDirectory(Path path, RunSettings settings, bool checksummed);

  void write_json(const char* name, nlohmann::ordered_json content) const;
  // What `convert` makes of the file, or an empty value if there is no file.
  template <typename Convert>
  auto read_json(const char* name, const Convert& convert) const;

  Path path_;
  RunSettings settings_;
  bool checksummed_;
  std::shared_ptr<PlanStore> plans_;
};

// A collector's ReportStore, inside its data directory.
inline constexpr const char* kReportsFile = "reports.db";

}  // namespace layercast::inline results
