// Stores a run with made-up outcomes, to time the commands that read one.
#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include <future>

#include "core/planner/planner.h"
#include "core/scenario/load.h"
#include "core/scenario/source.h"
#include "made_up_batch.h"
#include "results/format/host_name.h"
#include "results/verdict/live_judge.h"

namespace layercast {
namespace {

constexpr std::uint32_t kThreads = 8;

struct Load {
  std::uint32_t hosts = 1;
  Odds odds;
  // The share of the hosts that is cut off for the middle third of the run.
  double away = 0;
  // After each so many segments, times what the live page would do.
  std::uint32_t look_every = 0;
};

void store_run(const Scenario& scenario, const Load& load, const Path& out) {
  const Planner planner(scenario);
  RunDirectory run = RunDirectory::create(out, {.id = 1,
                                                .scenario = planner.scenario(),
                                                .hosts = load.hosts,
                                                .planner_hint = planner.hint()});
  const auto hosts_away = static_cast<std::uint32_t>(load.away * load.hosts);
  const std::uint32_t third = scenario.segments / 3;
  RunLog log;
  for (std::uint32_t host = 0; host < hosts_away; ++host) {
    const double third_s = to_seconds(scenario.start_of(third));
    log.events.push_back({third_s, host_name(host), "cut", third_s});
  }
  run.write_log(log);

  ReportStore store(run.outcomes_file(), ReportStore::Access::kReadWrite);
  std::optional<LiveJudge> judge;
  std::vector<Report> unsent;
  Plan plan = planner.plan(1, 0, read_layers(scenario, 0));
  for (; plan.segment < scenario.segments; ++plan.segment) {
    const bool is_outage = plan.segment >= third && plan.segment < 2 * third;
    std::vector<Report> reports(load.hosts);
    const auto seal_share = [&](std::uint32_t first) {
      for (std::uint32_t host = first; host < load.hosts; host += kThreads) {
        Batch batch = made_up_batch(run.settings(), host, plan.segment, load.odds);
        if (host < hosts_away && is_outage) {
          std::ranges::fill(batch.outcomes, Outcome{0, Cause::kFeed, Absence::kCutOff});
        }
        reports[host] = seal(batch);
      }
    };
    std::vector<std::future<void>> shares;
    while (shares.size() < kThreads) shares.push_back(std::async(seal_share, shares.size()));
    for (std::future<void>& share : shares) share.get();
    run.add_plans({&plan, 1});
    const auto sent = reports.begin() + (is_outage ? hosts_away : 0);
    unsent.insert(unsent.end(), reports.begin(), sent);
    store.add({sent, reports.end()});
    if (!is_outage) store.add(std::exchange(unsent, {}));
    if (load.look_every == 0 || (plan.segment + 1) % load.look_every != 0) continue;
    if (!judge) judge.emplace(run);
    const Instant start = BootClock::now();
    const std::uint32_t judged = judge->look().totals.segments;
    fmt::print("{} segments: {:.2f} s\n", judged, to_seconds(BootClock::now() - start));
  }
}

}  // namespace
}  // namespace layercast

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  layercast::ScenarioRequest request;
  layercast::Path out;
  layercast::Load load;
  CLI::App app("Stores a run with made-up outcomes.");
  app.add_option("SCENARIO", request.file)->required();
  app.add_option("--out", out)->required();
  app.add_option("--segments", request.segments);
  app.add_option("--phones", request.phones);
  app.add_option("--hosts", load.hosts)->check(CLI::PositiveNumber);
  app.add_option("--lower", load.odds.lower, "Outcomes that may be anywhere from the target up");
  app.add_option("--missed", load.odds.missed, "Outcomes below the target");
  app.add_option("--away", load.away, "Hosts that are cut off for a third of the run");
  app.add_option("--look-every", load.look_every, "Segments between two timed live judgements");
  CLI11_PARSE(app, argc, argv);
  layercast::store_run(layercast::load_scenario(request).scenario, load, out);
}
