// Simulates a stored run under the plans that a rival tower, `node --assume-independent`, proposes
// for it. `simulate --assume-independent` will not do: it settles a spread of its own, while the
// rival must keep the run's.
#include <fmt/format.h>

#include <span>

#include "study/simulation/simulate.h"

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  using namespace layercast;
  const std::span arguments(argv, argc);
  if (arguments.size() != 3) {
    fmt::print(stderr, "usage: rival_simulation RUN OUT\n");
    return 2;
  }
  const RunSettings stored = RunDirectory::open(arguments[1]).settings();
  Scenario scenario = stored.scenario;
  assume_independent(scenario);
  const Planner planner(scenario, "");
  RunDirectory out = RunDirectory::create(
      arguments[2], {.id = stored.id, .scenario = planner.scenario(), .simulated = true});
  simulate(out, planner, 1);
}
