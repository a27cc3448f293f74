// Stores a run with made-up outcomes, to time the commands that read one. In each segment, each
// phone has the top layer, or with chance --lower a random one below it.
#include <CLI/CLI.hpp>

#include "core/base/random.h"
#include "core/planner/planner.h"
#include "core/scenario/load.h"
#include "core/scenario/source.h"
#include "results/storage/run_directory.h"

namespace layercast {
namespace {

Batch make_batch(const RunSettings& settings, std::uint32_t host, const Plan& plan, double lower) {
  using std::chrono::milliseconds;
  const auto top = static_cast<std::uint8_t>(settings.scenario.video.layers());
  Random random(Stream::kLosses, {host, plan.segment});
  Batch batch{.run = settings.id, .host = host, .incarnation = 1, .segment = plan.segment};
  batch.outcomes.assign(settings.assignment().seats(host), {top, Cause::kNone});
  for (Outcome& outcome : batch.outcomes) {
    if (random.uniform() >= lower) continue;
    outcome = {static_cast<std::uint8_t>(random.uniform() * top), Cause::kLoss};
  }
  for (int time = 0; time < 10; ++time) {
    batch.decode_times.add(milliseconds(static_cast<int>(random.uniform() * 100)));
    batch.feed_delays.add(milliseconds(static_cast<int>(random.uniform() * 20)));
  }
  return batch;
}

void store_run(const Scenario& scenario, std::uint32_t hosts, double lower, const Path& out) {
  const Planner planner(scenario);
  RunDirectory run =
      RunDirectory::create(out, {.id = 1, .scenario = planner.scenario(), .hosts = hosts});
  ReportStore store(run.outcomes_file(), ReportStore::Access::kReadWrite);
  Plan plan = planner.plan(1, 0, read_layers(scenario, 0));
  for (; plan.segment < scenario.segments; ++plan.segment) {
    std::vector<Report> reports;
    reports.reserve(hosts);
    for (std::uint32_t host = 0; host < hosts; ++host) {
      reports.push_back(seal(make_batch(run.settings(), host, plan, lower)));
    }
    run.add_plans({&plan, 1});
    store.add(reports);
  }
}

}  // namespace
}  // namespace layercast

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  layercast::ScenarioRequest request;
  layercast::Path out;
  std::uint32_t hosts = 1;
  double lower = 0.2;
  CLI::App app("Stores a run with made-up outcomes.");
  app.add_option("SCENARIO", request.file)->required();
  app.add_option("--out", out)->required();
  app.add_option("--segments", request.segments);
  app.add_option("--phones", request.phones);
  app.add_option("--hosts", hosts)->check(CLI::PositiveNumber);
  app.add_option("--lower", lower);
  CLI11_PARSE(app, argc, argv);
  layercast::store_run(layercast::load_scenario(request).scenario, hosts, lower, out);
}
