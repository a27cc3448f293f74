// Collectors, hosts' reporters and an operator on loopback, all on the test's own loop.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/collector/collector.h"
#include "cluster/collector/mirror.h"
#include "cluster/collector/reporter.h"
#include "cluster/collector/salvage.h"
#include "results/evidence/gaps.h"
#include "results/storage/run_directory.h"
#include "support/test_clock.h"
#include "support/test_cluster.h"

namespace layercast {

inline constexpr RunId kRun = 0xa11ce;

inline Batch batch_of(std::uint32_t segment, std::uint8_t layer = 1) {
  return {.segment = segment, .outcomes = std::vector<Outcome>(40, {layer, Cause::kLoss})};
}

inline Report report_of(std::uint32_t host, std::uint32_t segment, std::uint8_t layer = 1) {
  Batch batch = batch_of(segment, layer);
  batch.run = kRun;
  batch.host = host;
  batch.incarnation = 7;
  return seal(batch);
}

inline std::uint64_t count(const Holdings& holdings) {
  std::uint64_t total = 0;
  for (const auto& [writer, segments] : holdings) total += segments.count();
  return total;
}

inline std::vector<Incarnation> records_in(const Path& file) {
  const ReportStore store(file, ReportStore::Access::kReadOnly);
  std::multimap<std::uint32_t, Incarnation> in_order;
  for (const Incarnation& record : incarnations_in(store, kRun)) {
    in_order.emplace(record.first_segment, record);
  }
  std::vector<Incarnation> records;
  records.reserve(in_order.size());
  for (const auto& [first_segment, record] : in_order) records.push_back(record);
  return records;
}

struct RunningCollector : TestNode {
  using TestNode::TestNode;
  std::unique_ptr<Role> role = start_collector(context);
};

struct RunningReporter : TestNode {
  RunningReporter(TestCluster& cluster, const std::string& name) : TestNode(cluster, name) {
    reporter.emplace(context);
  }

  void report(Range segments) {
    for (auto segment = segments.begin; segment < segments.end; ++segment) {
      reporter->report(batch_of(segment));
    }
  }

  std::optional<Reporter> reporter;
};

struct RunningMirror {
  explicit RunningMirror(TestCluster& cluster, RunId run = kRun)
      : network(cluster.loop, cluster.directory.keys_of(kOperator)),
        mirror(cluster.loop, network, cluster.layout(), run, folder / "outcomes.db") {}

  TemporaryDirectory folder;
  Network network;
  Mirror mirror;
};

// Speaks the protocol by hand, under a name of the cluster.
struct Caller {
  Caller(TestCluster& cluster, const std::string& name, const std::string& service)
      : network(cluster.loop, cluster.directory.keys_of(name)),
        link(network.dial(
            cluster.node("collector-1"), service,
            {.received = [this](auto bytes) { heard.push_back(parse_report_message(bytes)); },
             .closed = [this] { ++closings; }})) {}

  Network network;
  std::vector<ReportMessage> heard;
  int closings = 0;
  std::unique_ptr<Link> link;
};

class Collectors : public testing::Test {
 protected:
  void start(std::size_t index) { collectors[index].emplace(cluster, name(index)); }

  void start_all() {
    for (std::size_t index = 0; index < kCollectors; ++index) start(index);
  }

  static std::string name(std::size_t index) { return "collector-" + std::to_string(index + 1); }
  Path file_of(std::size_t index) const { return cluster.root / name(index) / kReportsFile; }
  Path spool_file() const { return cluster.root / "host-1" / kSpoolFile; }

  // The reports of a run in a file, as another process would find them.
  static std::uint64_t on_disk(const Path& file, RunId run = kRun) {
    try {
      return count(ReportStore(file, ReportStore::Access::kReadOnly).holdings(run));
    } catch (const MachineFailure&) {
      return 0;
    }
  }

  [[nodiscard]] bool eventually(const std::function<bool()>& holds) {
    const Subscription look_again = cluster.loop.every(std::chrono::milliseconds(10), [] {});
    return cluster.loop.run_until(holds, kPatience);
  }

  [[nodiscard]] bool acknowledged(const RunningReporter& host) {
    return eventually([&] { return host.reporter->unacknowledged() == 0; });
  }

  Receipt deliver(Caller& caller, std::vector<Report> reports) {
    EXPECT_TRUE(eventually([&] { return caller.link->is_open(); }));
    caller.heard.clear();
    caller.link->send(serialize(Delivery{std::move(reports)}));
    EXPECT_TRUE(eventually([&] { return !caller.heard.empty(); }));
    return std::get<Receipt>(caller.heard.at(0));
  }

  void wait_for(Duration time) {
    ASSERT_TRUE(eventually([end = BootClock::now() + time] { return BootClock::now() >= end; }));
  }

  const TestClock test_clock;
  TestCluster cluster{2};
  std::array<std::optional<RunningCollector>, kCollectors> collectors;
};

}  // namespace layercast
