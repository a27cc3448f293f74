#include "study/sweep/sweep.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <mutex>
#include <set>

#include "core/base/parallel.h"
#include "core/planner/report/assessment.h"
#include "core/planner/run/best_packets.h"
#include "core/scenario/file/input_files.h"
#include "core/scenario/wording.h"
#include "os/random_id.h"
#include "results/export/cost_json.h"
#include "results/verdict/verdict.h"
#include "study/simulation/simulate.h"
#include "study/sweep/point_json.h"

namespace layercast::inline sweep {
namespace {

using Json = nlohmann::ordered_json;

// A number where it reads as one, so that a plot can place it.
Json typed(const std::string& value) {
  if (const auto whole = to_number<std::uint64_t>(value)) return *whole;
  if (const auto number = to_number<double>(value)) return *number;
  return value;
}

// Null if the planner is told of all that the phones meet.
Json belief_in(const Scenario& scenario) {
  std::vector<std::string_view> beliefs;
  if (scenario.assumption == Assumption::kIndependent) beliefs.emplace_back("there are no bursts");
  if (scenario.assumption == Assumption::kFrozen) {
    beliefs.emplace_back("the channels are those of the file");
  }
  if (scenario.unplanned_events() > 0) beliefs.emplace_back("no event strikes");
  if (beliefs.empty()) return nullptr;
  return fmt::format(
      "Each smallest budget, and whether a budget is enough, is only the planner's belief: it was "
      "told that {}. The phones may need more.{}",
      fmt::join(beliefs, ", and that "),
      scenario.unplanned_events() == 0 ? "" : " Predictions leave the events out.");
}

}  // namespace

Sweep::Sweep(ScenarioRequest base, Grid grid, const std::vector<std::string>& options)
    : base_(std::move(base)), grid_(std::move(grid)), settled_(grid_.points()) {
  base_.best_effort = true;
  base_.inputs = std::make_shared<InputFiles>();
  const Scenario first = load_scenario(grid_.request_at(0, base_)).scenario;
  findings_ = {{"name", first.name}, {"options", options}, {"notes", Json::array()}};
  findings_["belief"] = nullptr;
  findings_["events_left_out"] = 0;
  for (const Axis& axis : grid_.axes()) findings_["keys"].push_back(axis.key);

  std::set<std::string> noted;
  for (std::size_t point = 0; point < grid_.points(); ++point) {
    const LoadedScenario loaded = load_scenario(grid_.request_at(point, base_));
    if (point == 0 || loaded.scenario.unplanned_events() > 0) {
      findings_["belief"] = belief_in(loaded.scenario);
      findings_["events_left_out"] = loaded.scenario.unplanned_events();
    }
    for (const std::string& note : loaded.notes) {
      if (noted.insert(note).second) findings_["notes"].push_back(note);
    }
    const std::vector<std::string> values = grid_.values_at(point);
    Json& typed_values = findings_["points"][point]["values"];
    for (std::size_t i = 0; i < values.size(); ++i)
      typed_values[grid_.axes()[i].key] = typed(values[i]);
  }
}

LoadedScenario Sweep::load(std::size_t point) const {
  return load_with_best_packets(grid_.request_at(point, base_));
}

void Sweep::plan(bool with_rivals, std::uint32_t threads, const Progress& progress) {
  std::mutex mutex;
  std::size_t done = 0;
  in_parallel(grid_.points(), threads, [&](std::size_t point) {
    const Planner planner(load(point).scenario);
    const Assessment assessment = assess(planner);
    Json found = predictions_json(planner, assessment);
    if (with_rivals)
      found["compare"] = rivals_json(planner.scenario(), compare(planner, assessment));
    settled_[point] = {planner.scenario().spread(), planner.scenario().coding.modes, planner.hint(),
                       planner.scenario().video.cap};
    const std::lock_guard lock(mutex);
    findings_["points"][point].update(found);
    progress("Planning points", ++done, grid_.points());
  });
}

void Sweep::simulate(const Path& directory, std::uint32_t threads, const Progress& progress) {
  for (std::size_t point = 0; point < grid_.points(); ++point) {
    Scenario scenario = load(point).scenario;
    scenario.best_effort = !findings_["points"][point]["feasible"].get<bool>();
    scenario.spread_ms = settled_[point].spread.ms;
    scenario.spread_edge = settled_[point].spread.edge_percent;
    scenario.coding.modes = settled_[point].modes;
    scenario.video.cap = settled_[point].cap;
    const Planner planner(scenario, settled_[point].hint);
    RunDirectory run = RunDirectory::create(directory / std::to_string(point + 1),
                                            {.id = random_id(),
                                             .scenario = planner.scenario(),
                                             .simulated = true,
                                             .planner_hint = planner.hint()});
    const Duration cpu_before = process_cpu_time();
    layercast::simulate(run, planner, threads,
                        [&](auto&&...) { progress("Simulating points", point, grid_.points()); });
    // The log counts the whole process, which has served other points too.
    RunLog log = run.log();
    log.cpu_seconds = to_seconds(process_cpu_time() - cpu_before);
    run.write_log(log);
    add_measurements(compute_verdict(run), findings_["points"][point]);
  }
  progress("Simulating points", grid_.points(), grid_.points());
}

}  // namespace layercast::inline sweep
