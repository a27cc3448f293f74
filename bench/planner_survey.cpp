// Sets the planner against a slow, plain search on seeded scenarios that it was not tuned to.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "core/planner/plain_search.h"
#include "core/planner/report/assessment.h"
#include "core/planner/search/bisection.h"
#include "core/planner/untuned_scenario.h"
#include "core/scenario/limits.h"
#include "os/clock.h"

namespace layercast {
namespace {

// One line of CSV. The bitrates are at a budget 1% to 20% above the plain search's smallest.
void survey(std::uint64_t seed, std::uint32_t most_packets) {
  Scenario scenario = untuned_scenario(seed, most_packets);
  scenario.budget = 1;
  const Duration start = process_cpu_time();
  const std::optional<std::uint32_t> planned = min_budget(scenario);
  const double seconds = to_seconds(process_cpu_time() - start);
  if (!planned) return;
  const std::uint32_t plain = *first_enough(*planned, 1, kMaxBudget, [&](std::uint32_t budget) {
    scenario.budget = budget;
    return plainly_keep_promises(scenario);
  });

  scenario.budget = std::max(plain, *planned) * (101 + seed % 20) / 100 + 1;
  const std::optional<double> richest = plainly_raise_bitrate(scenario);
  fmt::print("{},{},{},{:.2f},{},{},{:.2f},{:.2f}\n", seed, scenario.video.layers(),
             scenario.groups.size(), seconds, *planned, plain, assess(Planner(scenario)).mean_kbps,
             richest.value_or(0));
  std::fflush(stdout);
}

}  // namespace
}  // namespace layercast

int main(int argc, char** argv) try {
  std::uint64_t first = 0;
  std::uint64_t count = 20;
  std::uint32_t most_packets = 1000;
  CLI::App app("Sets the planner against a plain search");
  app.add_option("--first", first, "The first scenario's seed");
  app.add_option("--count", count);
  app.add_option("--most-packets", most_packets, "In a layer");
  CLI11_PARSE(app, argc, argv);

  fmt::print("seed,layers,groups,seconds,min_budget,plain_min_budget,mean_kbps,plain_mean_kbps\n");
  for (std::uint64_t seed = first; seed < first + count; ++seed) {
    layercast::survey(seed, most_packets);
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
