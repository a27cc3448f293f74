// Sets the planner against a slow, plain search on seeded scenarios that it was not tuned to.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "core/planner/audit.h"
#include "core/planner/plain_search.h"
#include "core/planner/report/assessment.h"
#include "core/planner/run/bisection.h"
#include "core/planner/untuned_scenario.h"
#include "core/scenario/limits.h"
#include "os/clock.h"

namespace layercast {
namespace {

// One line of CSV. The bitrates are at a budget 1% to 20% above the plain search's smallest.
void survey(std::uint64_t seed, std::uint32_t most_packets, std::size_t modes) {
  Scenario scenario = untuned_scenario(seed, most_packets);
  if (modes > 1) {
    // The plain search tries every choice of modes.
    if (scenario.video.layers() > 4) return;
    add_modes(scenario, seed, modes);
  }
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

// A line for each claim that does not hold.
void report_audit(std::uint64_t seed) {
  const Duration start = process_cpu_time();
  const auto report = [&](const char* kind, const std::vector<std::string>& faults) {
    for (const std::string& fault : faults) fmt::print("seed {}, {}: {}\n", seed, kind, fault);
    std::fflush(stdout);
  };
  report("peaky", audit(peaky_scenario(seed)));
  report("motley", audit(motley_scenario(seed)));
  report("renditions", audit(as_renditions(motley_scenario(seed))));
  report("in step", audit_bounds(in_step_scenario(seed)));
  report("near step", audit_bounds(near_step_scenario(seed)));
  report("few bad phases", audit_bounds(few_bad_phases_scenario(seed)));
  report("XOR rows", audit_closely(xor_scenario(seed), seed % 2 == 0 ? 1.05 : 2.5));
  report("risky", audit_risk(risky_scenario(seed)));
  fmt::print("seed {} audited in {:.1f} s\n", seed, to_seconds(process_cpu_time() - start));
  std::fflush(stdout);
}

}  // namespace
}  // namespace layercast

int main(int argc, char** argv) try {
  std::uint64_t first = 0;
  std::uint64_t count = 20;
  std::uint32_t most_packets = 1000;
  std::size_t modes = 1;
  bool audit = false;
  CLI::App app("Sets the planner against a plain search");
  app.add_option("--first", first, "The first scenario's seed");
  app.add_option("--count", count);
  app.add_option("--most-packets", most_packets, "In a layer");
  app.add_option("--modes", modes, "How many transmission modes");
  app.add_flag("--audit", audit,
               "Check its claims with real decoders instead, on every kind of channel");
  CLI11_PARSE(app, argc, argv);

  if (!audit)
    fmt::print(
        "seed,layers,groups,seconds,min_budget,plain_min_budget,mean_kbps,plain_mean_kbps\n");
  for (std::uint64_t seed = first; seed < first + count; ++seed) {
    audit ? layercast::report_audit(seed) : layercast::survey(seed, most_packets, modes);
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
