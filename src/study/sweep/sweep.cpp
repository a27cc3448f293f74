#include "study/sweep/sweep.h"

#include <atomic>
#include <future>
#include <mutex>
#include <numeric>
#include <set>

#include "core/planner/assessment.h"
#include "core/planner/comparison.h"
#include "core/scenario/wording.h"
#include "os/random_id.h"
#include "results/export/json.h"
#include "results/verdict/verdict.h"
#include "study/simulation/simulate.h"

namespace layercast::inline sweep {
namespace {

using Json = nlohmann::ordered_json;

// A number where it reads as one, so that a plot can place it.
Json typed(const std::string& value) {
  if (const auto whole = to_number<std::uint64_t>(value)) return *whole;
  if (const auto number = to_number<double>(value)) return *number;
  return value;
}

Json predictions(const Scenario& scenario, const Assessment& found) {
  Json point{{"feasible", found.feasible},
             {"budget", scenario.budget},
             {"promise", scenario.promise},
             {"min_budget", or_null(found.min_budget)},
             {"min_budget_at_promise", or_null(found.min_budget_at_promise)},
             {"limiting_group", found.limiting_group},
             {"risk", found.risk},
             {"mean_kbps", found.mean_kbps},
             {"mean_multiply_adds", std::accumulate(found.mean_multiply_adds.begin(),
                                                    found.mean_multiply_adds.end(), 0.0)}};
  for (const LayerAllocation& layer : found.allocation.layers) {
    point["layers"].push_back({{"source_packets", layer.source_packets},
                               {"packets", layer.packets},
                               {"copies", layer.code.copies},
                               {"density", layer.code.density}});
  }
  // What phones will see, which under assume_independent is not what the planner believes.
  const auto& groups = found.with_bursts ? found.with_bursts->groups : found.groups;
  if (found.with_bursts) {
    point.update({{"risk", found.with_bursts->risk}, {"mean_kbps", found.with_bursts->mean_kbps}});
  }
  for (std::size_t i = 0; i < groups.size(); ++i) {
    point["groups"].push_back({{"name", scenario.groups[i].name},
                               {"worst_success", groups[i].worst_success},
                               {"predicted", groups[i].mean_success}});
  }
  return point;
}

Json rivals(const Planner& planner, const Assessment& assessment) {
  Json rows;
  for (const Comparison& row : compare(planner, assessment)) {
    rows.push_back({{"name", row.name},
                    {"min_budget", or_null(row.min_budget)},
                    {"mean_kbps", row.mean_kbps},
                    {"worst_success", row.worst_success}});
  }
  return rows;
}

void add_measurements(const Verdict& verdict, Json& point) {
  constexpr double kMicrosecondsPerSecond = 1e6;
  const Counts& all = verdict.totals.all;
  point.update({{"verdict", name_of(verdict.ruling)},
                {"measured_mean_kbps", all.mean_kbps()},
                {"measured_cpu_us", kMicrosecondsPerSecond * verdict.cpu_seconds() /
                                        static_cast<double>(all.scheduled())}});
  for (std::size_t i = 0; i < verdict.totals.groups.size(); ++i) {
    const GroupTally& group = verdict.totals.groups[i];
    const std::optional<ShareInterval>& interval = group.interval;
    point["groups"][i].update({{"predicted", verdict.predicted[i]},
                               {"measured", or_null(group.judged.share())},
                               {"measured_low", interval ? Json(interval->low) : Json()},
                               {"measured_high", interval ? Json(interval->high) : Json()}});
  }
}

// Calls `job` with each number below `count`. The first exception ends the work, and is thrown.
void in_parallel(std::size_t count, std::uint32_t threads, const auto& job) {
  std::atomic<std::size_t> next = 0;
  const auto work = [&] {
    try {
      for (std::size_t number = next++; number < count; number = next++) job(number);
    } catch (...) {
      next = count;
      throw;
    }
  };
  std::vector<std::future<void>> workers(std::min<std::size_t>(threads, count));
  for (std::future<void>& worker : workers) worker = std::async(std::launch::async, work);
  for (std::future<void>& worker : workers) worker.get();
}

}  // namespace

Sweep::Sweep(ScenarioRequest base, Grid grid)
    : base_(std::move(base)), grid_(std::move(grid)), planner_hints_(grid_.points()) {
  base_.best_effort = true;
  findings_ = {{"name", load(0).scenario.name}};
  for (const Axis& axis : grid_.axes()) findings_["keys"].push_back(axis.key);

  std::set<std::string> noted;
  for (std::size_t point = 0; point < grid_.points(); ++point) {
    for (const std::string& note : load(point).notes) {
      if (noted.insert(note).second) notes_.push_back(note);
    }
    const std::vector<std::string> values = grid_.values_at(point);
    Json& typed_values = findings_["points"][point]["values"];
    for (std::size_t i = 0; i < values.size(); ++i)
      typed_values[grid_.axes()[i].key] = typed(values[i]);
  }
}

LoadedScenario Sweep::load(std::size_t point) const {
  return load_scenario(grid_.request_at(point, base_));
}

void Sweep::plan(bool with_rivals, std::uint32_t threads, const Progress& progress) {
  std::mutex mutex;
  std::size_t done = 0;
  in_parallel(grid_.points(), threads, [&](std::size_t point) {
    const Planner planner(load(point).scenario);
    const Assessment assessment = assess(planner);
    Json found = predictions(planner.scenario(), assessment);
    if (with_rivals) found["compare"] = rivals(planner, assessment);
    planner_hints_[point] = planner.hint();
    const std::lock_guard lock(mutex);
    findings_["points"][point].update(found);
    progress("Planning points", ++done, grid_.points());
  });
}

void Sweep::simulate(const Path& directory, std::uint32_t threads, const Progress& progress) {
  for (std::size_t point = 0; point < grid_.points(); ++point) {
    const Planner planner(load(point).scenario, planner_hints_[point]);
    RunDirectory run = RunDirectory::create(
        directory / std::to_string(point + 1),
        {.id = random_id(), .scenario = planner.scenario(), .simulated = true});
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
