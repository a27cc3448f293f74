// Times the planner on one core: a whole assessment, a tower's first plan, and further segments
// whose sizes all differ.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include <algorithm>

#include "core/planner/report/assessment.h"
#include "core/scenario/load.h"
#include "core/scenario/source.h"
#include "os/clock.h"

namespace layercast {
namespace {

double milliseconds_for(const auto& work) {
  const Duration start = process_cpu_time();
  work();
  return 1000 * to_seconds(process_cpu_time() - start);
}

// The first plan takes the first search with it.
double milliseconds_to_plan(const Scenario& scenario, const Planner& planner,
                            std::uint32_t segment) {
  const std::vector<Bytes> layers = read_layers(scenario, segment);
  return milliseconds_for([&] { planner.plan(1, segment, layers); });
}

void time_planner(Scenario scenario, double variation) {
  const Planner first(scenario);
  fmt::print("{}\n  first plan            {:6.0f} ms\n", scenario.name,
             milliseconds_to_plan(scenario, first, 0));
  fmt::print("  first plan with hint  {:6.0f} ms\n",
             milliseconds_to_plan(scenario, Planner(first.scenario(), first.hint()), 0));
  fmt::print("  assessment            {:6.0f} ms\n",
             milliseconds_for([&] { assess(Planner(scenario)); }));

  scenario.video.variation = variation;
  const Planner varying(scenario);
  milliseconds_to_plan(scenario, varying, 0);
  std::vector<double> times;
  for (std::uint32_t segment = 1; segment < scenario.segments; ++segment) {
    times.push_back(milliseconds_to_plan(scenario, varying, segment));
  }
  if (times.empty()) return;
  std::ranges::sort(times);
  fmt::print("  further segment       {:6.0f} ms median, {:.0f} ms at most, of {}\n",
             times[times.size() / 2], times.back(), times.size());
}

}  // namespace
}  // namespace layercast

int main(int argc, char** argv) try {
  layercast::ScenarioRequest request;
  double variation = 0.2;
  CLI::App app("Times the planner");
  app.add_option("scenario", request.file)->required();
  app.add_option("--segments", request.segments);
  app.add_option("--set", request.settings);
  app.add_option("--variation", variation, "Of the further segments' sizes");
  CLI11_PARSE(app, argc, argv);
  layercast::time_planner(layercast::load_scenario(request).scenario, variation);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
