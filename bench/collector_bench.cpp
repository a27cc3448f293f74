// The CPU time of three real collectors, while many hosts report a batch of 40 phones each second
// and an operator copies them all. The hosts share this process.
#include <fmt/core.h>
#include <unistd.h>
#include <CLI/CLI.hpp>

#include <ctime>
#include <deque>

#include "cluster/collector/mirror.h"
#include "cluster/collector/reporter.h"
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
  Subscription turn;
};

double cpu_seconds_of(const Child& process) {
  clockid_t clock = 0;
  timespec time{};
  ensure(clock_getcpuclockid(process.pid(), &clock) == 0 && clock_gettime(clock, &time) == 0);
  return to_seconds(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

void measure(std::uint32_t host_count, std::uint32_t seconds, Duration scatter) {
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
  for (std::uint32_t segment = 0; segment < seconds; ++segment) {
    for (Host& host : hosts) {
      host.turn = cluster.loop.after(scatter * host.context.self.index / host_count, [&, segment] {
        host.reporter.report(Batch{.segment = segment, .outcomes = std::vector<Outcome>(40)});
      });
    }
    cluster.loop.run_until([] { return false; }, start + 1s * (segment + 1) - BootClock::now());
  }
  settle();
  const double elapsed = to_seconds(BootClock::now() - start);
  for (std::size_t i = 0; i < collectors.size(); ++i) {
    fmt::print("collector-{}: {:.1f}% of a core\n", i + 1,
               100 * (cpu_seconds_of(collectors[i]) - before[i]) / elapsed);
  }
}

}  // namespace
}  // namespace layercast

int main(int argc, char** argv) try {
  std::uint32_t hosts = 1000;
  std::uint32_t seconds = 20;
  std::uint32_t scatter_ms = 200;
  CLI::App app("Measures the CPU time of collectors under many hosts.");
  app.add_option("--hosts", hosts);
  app.add_option("--seconds", seconds);
  app.add_option("--scatter-ms", scatter_ms, "From the first host's report to the last one's")
      ->check(CLI::Range(0, 900));
  CLI11_PARSE(app, argc, argv);
  layercast::measure(hosts, seconds, std::chrono::milliseconds(scatter_ms));
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
