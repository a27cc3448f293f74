// Prints the planner's CPU times for one scenario, as JSON.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "core/planner/planner.h"
#include "core/planner/run/best_packets.h"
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

// With its code, schedule and checksums, but not the making of its layers.
double milliseconds_to_plan(const Scenario& scenario, const Planner& planner,
                            std::uint32_t segment) {
  const std::vector<Bytes> layers = read_layers(scenario, segment);
  return milliseconds_for([&] { planner.plan(1, segment, layers); });
}

void time_planner(const Scenario& scenario) {
  const Planner first(scenario);
  const double search = milliseconds_to_plan(scenario, first, 0);
  const std::string hint = first.hint();

  std::optional<Planner> tower;
  double start = milliseconds_for([&] { tower.emplace(first.scenario(), hint); });
  start += milliseconds_to_plan(scenario, *tower, 0);
  std::vector<double> times;
  for (std::uint32_t segment = 1; segment <= scenario.segments; ++segment)
    times.push_back(milliseconds_to_plan(scenario, *tower, segment % scenario.segments));
  std::ranges::sort(times);

  const nlohmann::ordered_json found{{"first_plan_ms", search},
                                     {"start_from_hint_ms", start},
                                     {"segment_median_ms", times[times.size() / 2]},
                                     {"segment_p99_ms", times[times.size() * 99 / 100]},
                                     {"segment_max_ms", times.back()}};
  fmt::print("{}\n", found.dump());
}

}  // namespace
}  // namespace layercast

int main(int argc, char** argv) try {
  layercast::ScenarioRequest request;
  CLI::App app("Times the planner");
  app.add_option("scenario", request.file)->required();
  app.add_option("--segments", request.segments);
  app.add_option("--set", request.settings);
  CLI11_PARSE(app, argc, argv);
  layercast::time_planner(layercast::load_with_best_packets(request).scenario);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
