// Plans, and perhaps simulates, every point of a grid.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "core/base/progress.h"
#include "study/sweep/grid.h"

namespace layercast::inline sweep {

class Sweep {
 public:
  // Loads the scenario of every point, so that a bad one throws BadInput before any work is done.
  // No file is read again after that. `options` are those of the command line, for the record.
  Sweep(ScenarioRequest base, Grid grid, const std::vector<std::string>& options);

  const Grid& grid() const { return grid_; }
  // The notes of all points, each once.
  std::vector<std::string> notes() const { return findings_["notes"]; }

  // Plans several points at a time. A budget that is too small is a finding, and no error.
  // `with_rivals` adds what other ways of sending the video would need and deliver.
  void plan(bool with_rivals, std::uint32_t threads, const Progress& progress = no_progress);

  // After plan(): simulates one point at a time, feasible or not. Point N's run, from 1, is kept
  // in `directory`/N.
  void simulate(const Path& directory, std::uint32_t threads,
                const Progress& progress = no_progress);

  // {"name", "options", "notes", "keys", "points"}.
  const nlohmann::ordered_json& findings() const { return findings_; }

 private:
  // What a point's planner chose once for its run.
  struct Settled {
    Spread spread;
    std::vector<std::uint8_t> modes;
    std::string hint;
    std::optional<Cap> cap;
  };

  LoadedScenario load(std::size_t point) const;

  ScenarioRequest base_;
  Grid grid_;
  std::vector<Settled> settled_;
  nlohmann::ordered_json findings_;
};

}  // namespace layercast::inline sweep
