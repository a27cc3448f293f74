// Gives a cluster a made-up run, to try fetching one of a size that no test can play. Its store
// must be running, and gets the settings and plans. The reports go to a file, for each collector's
// data directory. Every phone has the top layer, and every batch needs a late reading of the clock.
#include <CLI/CLI.hpp>

#include "cluster/store/store_client.h"
#include "core/planner/planner.h"
#include "core/scenario/load.h"
#include "core/scenario/source.h"
#include "os/random_id.h"
#include "results/storage/report_store.h"

namespace layercast {
namespace {

constexpr Duration kLimit = std::chrono::seconds(30);
constexpr IncarnationId kOfBatches = 1;
constexpr IncarnationId kOfMarks = 2;

void add_of_host(const RunSettings& run, std::uint32_t host, const Plan& plan,
                 std::vector<Report>& reports) {
  const Duration deadline = run.scenario.deadline_of(plan.segment);
  const Outcome outcome{static_cast<std::uint8_t>(run.scenario.video.layers()), Cause::kNone};
  if (plan.segment == 0) {
    reports.push_back(seal(Incarnation{
        .run = run.id, .host = host, .id = kOfBatches, .run_segments = run.scenario.segments}));
  }
  reports.push_back(seal(Batch{.run = run.id,
                               .host = host,
                               .incarnation = kOfBatches,
                               .segment = plan.segment,
                               .outcomes = std::vector(run.assignment().seats(host), outcome),
                               .plans_heard = {digest(plan)},
                               .unconfirmed = {{.decoded_by = Instant(deadline)}}}));
  reports.push_back(
      seal(Incarnation{.run = run.id,
                       .host = host,
                       .id = kOfMarks,
                       .mark = Incarnation::Mark{.reading = {{Instant(deadline), deadline}}},
                       .number = plan.segment}));
}

void add_of_tower(const RunSettings& run, std::uint32_t writer, std::uint32_t segment,
                  std::vector<Report>& reports) {
  if (segment == 0) reports.push_back(seal(Incarnation{run.id, writer, kOfBatches}));
  reports.push_back(
      seal(SendRecord{run.id, writer, kOfBatches, segment, RangeSet({0, run.scenario.budget}),
                      kAllCollectors, kAllCollectors}));
}

void stock(const ClusterDirectory& cluster, const Scenario& scenario, std::uint32_t hosts,
           const Path& out) {
  const Planner planner(scenario);
  StoreClient store(cluster.layout(), cluster.keys_of(kOperator));
  const RunSettings run =
      store.begin_run({.id = random_id(), .scenario = planner.scenario(), .hosts = hosts}, kLimit);
  ReportStore file(out, ReportStore::Access::kReadWrite);
  std::vector<Plan> plans;
  std::vector<Report> reports;
  for (std::uint32_t segment = 0; segment < scenario.segments; ++segment) {
    plans.push_back(planner.plan(run.id, segment, read_layers(scenario, segment)));
    for (std::uint32_t host = 0; host < hosts; ++host)
      add_of_host(run, host, plans.back(), reports);
    for (std::uint32_t tower = 0; tower < kTowerWriters; ++tower) {
      add_of_tower(run, kFirstTowerWriter + tower, segment, reports);
    }
    if (plans.size() < PageSize::kMostRecords && segment + 1 < scenario.segments) continue;
    store.commit_together(run.serial, std::exchange(plans, {}), kLimit);
    file.add(std::exchange(reports, {}));
  }
}

}  // namespace
}  // namespace layercast

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  layercast::ScenarioRequest request;
  layercast::Path cluster;
  layercast::Path out;
  std::uint32_t hosts = 1;
  CLI::App app("Gives a cluster a made-up run.");
  app.add_option("SCENARIO", request.file)->required();
  app.add_option("--cluster", cluster)->required();
  app.add_option("--out", out)->required();
  app.add_option("--segments", request.segments);
  app.add_option("--phones", request.phones);
  app.add_option("--hosts", hosts)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  layercast::stock(layercast::ClusterDirectory::open(cluster),
                   layercast::load_scenario(request).scenario, hosts, out);
}
