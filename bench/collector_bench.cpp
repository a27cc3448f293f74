// The CPU time and memory of three real collectors, while many hosts report a batch each second and
// an operator copies them all. The hosts share this process.
#include <fmt/core.h>
#include <unistd.h>
#include <CLI/CLI.hpp>

#include <ctime>
#include <deque>

#include "cluster/collector/mirror.h"
#include "cluster/collector/reporter.h"
#include "core/scenario/load.h"
#include "made_up_batch.h"
#include "os/machine.h"
#include "os/process.h"
#include "os/programs.h"
#include "support/test_cluster.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

constexpr RunId kRun = 1;
constexpr std::size_t kDescriptorsPerHost = 10;

struct Host : TestNode {
  using TestNode::TestNode;
  Reporter reporter{context};
  Batch batch;
  Subscription turn;
};

struct Load {
  RunSettings run{.id = kRun, .hosts = 1000};
  std::uint32_t period_ms = 1000;
  std::uint32_t scatter_ms = 200;
  // The share of the hosts that holds back the middle third of its batches, and then sends them.
  double away = 0;
};

double cpu_seconds_of(const Child& process) {
  clockid_t clock = 0;
  timespec time{};
  ensure(clock_getcpuclockid(process.pid(), &clock) == 0 && clock_gettime(clock, &time) == 0);
  return to_seconds(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

void measure(const Load& load) {
  const std::uint32_t host_count = load.run.hosts;
  const std::uint32_t segments = load.run.scenario.segments;
  allow_links_to(kDescriptorsPerHost * host_count);
  TestCluster cluster(host_count);
  std::deque<Child> collectors;
  for (const Node& node : cluster.layout().with_role(RoleKind::kCollector)) {
    collectors.emplace_back(Launch{.program = find_program("layercast"),
                                   .arguments = {"node", cluster.directory.path(), node.name(),
                                                 "--once", "--data", cluster.root / node.name()},
                                   .log = cluster.root / "log"});
  }
  std::deque<Host> hosts;
  for (const Node& node : cluster.layout().with_role(RoleKind::kHost)) {
    // One at a time, since this thread cannot shake hands for all at once.
    Reporter& reporter = hosts.emplace_back(cluster, node.name()).reporter;
    hosts.back().batch = made_up_batch(load.run, node.index, 0, {});
    reporter.begin(kRun, 0);
    cluster.loop.run_until([&] { return reporter.unacknowledged() == 0; }, kPatience);
  }
  Network network(cluster.loop, cluster.directory.keys_of(kOperator));
  const Mirror mirror(cluster.loop, network, cluster.layout(), kRun, cluster.root / "outcomes.db");
  const auto settle = [&] {
    const auto acknowledged = [](const Host& host) { return host.reporter.unacknowledged() == 0; };
    while (!std::ranges::all_of(hosts, acknowledged))
      cluster.loop.run_until([] { return false; }, 20ms);
  };
  settle();
  cluster.loop.run_until([] { return false; }, 3s);

  fmt::print(stderr, "All hosts are linked.\n");
  std::vector<double> before;
  before.reserve(collectors.size());
  for (const Child& collector : collectors) before.push_back(cpu_seconds_of(collector));
  const Instant start = BootClock::now();
  for (std::uint32_t segment = 0; segment < segments; ++segment) {
    cluster.loop.run_until([] { return false; },
                           start + 1ms * load.period_ms * segment - BootClock::now());
    for (Host& host : hosts) {
      const std::uint32_t index = host.context.self.index;
      if (index < load.away * host_count && 3 * segment / segments == 1) continue;
      host.turn = cluster.loop.after(1ms * load.scatter_ms * index / host_count, [&, segment] {
        for (; host.batch.segment <= segment; ++host.batch.segment) {
          host.reporter.report(host.batch);
        }
      });
    }
  }
  const auto all_sent = [&](const Host& host) { return host.batch.segment == segments; };
  cluster.loop.run_until([&] { return std::ranges::all_of(hosts, all_sent); }, kPatience);
  const Instant last_sent = BootClock::now();
  settle();
  const auto copied = [&](const auto& writer) { return writer.second.count() > segments; };
  while (!std::ranges::all_of(mirror.holdings(), copied)) {
    cluster.loop.run_until([] { return false; }, 20ms);
  }
  const double elapsed = to_seconds(BootClock::now() - start);
  fmt::print("The operator had all {:.2f} s after the last report, and {:.1f} s after the first.\n",
             to_seconds(BootClock::now() - last_sent), elapsed);
  for (std::size_t i = 0; i < collectors.size(); ++i) {
    const Path status = fmt::format("/proc/{}/status", collectors[i].pid());
    fmt::print("collector-{}: {:.1f}% of a core, and at most {} MB\n", i + 1,
               100 * (cpu_seconds_of(collectors[i]) - before[i]) / elapsed,
               number_after("VmHWM:", status).value_or(0) / 1000);
  }
}

}  // namespace
}  // namespace layercast

int main(int argc, char** argv) try {
  layercast::ScenarioRequest request;
  layercast::Load load;
  CLI::App app("Measures collectors under many hosts.");
  app.add_option("SCENARIO", request.file)->required();
  app.add_option("--phones", request.phones);
  app.add_option("--segments", request.segments);
  app.add_option("--hosts", load.run.hosts);
  app.add_option("--period-ms", load.period_ms, "From one segment's reports to the next one's");
  app.add_option("--scatter-ms", load.scatter_ms, "From the first host's report to the last one's")
      ->check(CLI::Range(0, 900));
  app.add_option("--away", load.away, "Hosts that hold back a third of their reports for a time");
  CLI11_PARSE(app, argc, argv);
  load.run.scenario = layercast::load_scenario(request).scenario;
  layercast::measure(load);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
