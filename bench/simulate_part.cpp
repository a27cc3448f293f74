// Shares the simulation of a large run among machines, for the judge to compare the run with. Each
// machine plays some segments, and one then joins the parts.
#include <CLI/CLI.hpp>
#include <iostream>
#include <thread>

#include "study/simulation/simulate.h"

namespace layercast {
namespace {

void play(const RunSettings& run, std::uint64_t part, std::uint64_t parts, const Path& path) {
  const Planner planner(run.scenario, run.planner_hint);
  RunDirectory out =
      RunDirectory::create(path, {.id = run.id, .scenario = planner.scenario(), .simulated = true});
  const std::uint64_t segments = run.scenario.segments;
  simulate(out, planner, {segments * part / parts, segments * (part + 1) / parts},
           std::thread::hardware_concurrency());
}

void join(const std::vector<std::string>& parts, const Path& path) {
  const RunSettings settings = RunDirectory::open(parts.front()).settings();
  RunDirectory out = RunDirectory::create(path, settings);
  ReportStore joined(out.outcomes_file(), ReportStore::Access::kReadWrite);
  for (const std::string& name : parts) {
    const RunDirectory part = RunDirectory::open(name);
    const ReportStore outcomes(part.outcomes_file(), ReportStore::Access::kReadOnly);
    for (std::uint32_t segment = 0; segment < settings.scenario.segments; ++segment) {
      if (const std::optional<Plan> plan = part.plan(segment)) {
        out.add_plans({&*plan, 1});
        joined.add(outcomes.of_segment(settings.id, segment));
      }
    }
  }
}

}  // namespace
}  // namespace layercast

int main(int argc, char** argv) try {
  CLI::App app("Simulate a part of a run's segments, or join such parts");
  app.require_subcommand(1);
  std::string out;
  app.add_option("--out", out, "A new directory")->required();

  std::string run;
  std::uint32_t part = 0;
  std::uint32_t parts = 1;
  CLI::App* play = app.add_subcommand("play");
  play->add_option("RUN", run, "A directory with the run's run.json")->required();
  play->add_option("PART", part, "From 0")->required();
  play->add_option("PARTS", parts)->required()->check(CLI::PositiveNumber);

  std::vector<std::string> played;
  app.add_subcommand("join")->add_option("PARTS", played, "What play wrote")->required();
  CLI11_PARSE(app, argc, argv);

  if (!*play) {
    layercast::join(played, out);
  } else if (part < parts) {
    layercast::play(layercast::RunDirectory::open(run).settings(), part, parts, out);
  } else {
    throw CLI::ValidationError("PART must be below PARTS");
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
