#include "cluster/store/store_cluster.h"

#include <fmt/core.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "cluster/store/member/member.h"
#include "core/scenario/limits.h"
#include "results/storage/database.h"

namespace layercast {
namespace {

void copy_directory(const Path& from, const Path& to) {
  std::filesystem::copy(from, to, std::filesystem::copy_options::recursive);
}

}  // namespace

Plan proposal(std::uint32_t segment, std::uint64_t proposer, RunId run) {
  constexpr std::uint32_t kSlots = 2500;
  return {.run = run,
          .segment = segment,
          .packet_bytes = 100,
          .seed = proposer,
          .allocation = {.layers = {{.source_packets = 1, .packets = kSlots}},
                         .schedule = std::vector<std::uint8_t>(kSlots, 1)},
          .contents = {{.bytes = 100}}};
}

StoreCluster::Running::Running(TestCluster& cluster, const std::string& name)
    : node(cluster, name), role(start_store(node.context)) {}

void StoreCluster::start(Member member) {
  members_[member] = std::make_unique<Running>(cluster_, node(member).name());
}

void StoreCluster::start_all() {
  for (Member member = 0; member < kStores; ++member) {
    if (!is_up(member)) start(member);
  }
  for (Member member = 0; member < kStores; ++member) await_ready(member);
}

void StoreCluster::await_ready(Member member) {
  if (!loop().run_until([&] { return status(member).ready; }, kPatience)) {
    throw MachineFailure(node(member).name() + " does not get ready");
  }
}

void StoreCluster::crash(Member member) {
  signal_etcd(member, SIGKILL);
  stop(member);
}

void StoreCluster::crash_all() {
  for (Member member = 0; member < kStores; ++member) signal_etcd(member, SIGKILL);
  for (Member member = 0; member < kStores; ++member) {
    if (is_up(member)) crash(member);
  }
}

void StoreCluster::set_cut(Member member, bool cut) { members_[member]->node.network.set_cut(cut); }

pid_t StoreCluster::etcd_pid(Member member) const {
  std::ifstream children(fmt::format("/proc/self/task/{}/children", gettid()));
  for (pid_t child = 0; children >> child;) {
    std::string arguments;
    std::getline(std::ifstream(fmt::format("/proc/{}/cmdline", child)), arguments);
    if (arguments.find("--data-dir=" + disk(member).string()) != std::string::npos) return child;
  }
  return 0;
}

void StoreCluster::signal_etcd(Member member, int signal) {
  if (const pid_t pid = etcd_pid(member)) kill(pid, signal);
}

void StoreCluster::wipe(Member member) { remove_all(disk(member)); }

Path StoreCluster::copy_disk(Member member) {
  Path copy = cluster_.root / fmt::format("copy-{}", ++copies_);
  copy_directory(disk(member), copy);
  return copy;
}

void StoreCluster::rewind(Member member, const Path& copy) {
  wipe(member);
  copy_directory(copy, disk(member));
}

double StoreCluster::counter(Member member, const std::string& name) const {
  return members_[member]->node.metrics.counter(name, "").Value();
}

EtcdGateway StoreCluster::gateway(Member member, const Keys& keys) const {
  EtcdGateway gateway(node(member), keys);
  gateway.set_patience(kPatience);
  return gateway;
}

std::vector<Plan> StoreCluster::plans(RunId run) {
  std::vector<Plan> all;
  for (Range rest{0, kMaxSegments};; rest.begin = all.back().segment + 1) {
    const std::vector<Plan> page = await([&] { return client_.plans(run, rest, kPatience).plans; });
    if (page.empty()) return all;
    all.insert(all.end(), page.begin(), page.end());
  }
}

Records StoreCluster::ledger(Member member) const {
  Database file(disk(member) / "ledger.db", {1, ""}, /*writable=*/false);
  return file.read([&] {
    Records records;
    for (SQLite::Statement& row = file.query("SELECT key, value FROM records");
         row.executeStep();) {
      records[row.getColumn(0).getString()] = row.getColumn(1).getString();
    }
    return records;
  });
}

void StoreCluster::let_pass(Duration time) {
  loop().run_until([] { return false; }, time);
}

std::uint64_t StoreCluster::commit(std::uint32_t segment, std::uint64_t proposer, Duration limit) {
  return await([&] { return client_.commit(0, proposal(segment, proposer), limit).seed; });
}

}  // namespace layercast
