#include "cluster/store/store_cluster.h"

#include <fmt/core.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "cluster/store/store.h"
#include "os/process.h"
#include "os/programs.h"

namespace layercast {
namespace {

// Most of etcd's files are zeros.
void copy_sparsely(const Path& from, const Path& to) {
  Child copy({.program = find_program("cp"), .arguments = {"-a", "--sparse=always", from, to}});
  if (copy.wait().exit_status != 0) throw MachineFailure("cannot copy " + from.string());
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
  // The role tidies its disk when it is destroyed, unless the disk is out of its reach.
  const Path hidden = cluster_.root / "crashed";
  signal_etcd(member, SIGKILL);
  rename(disk(member), hidden);
  stop(member);
  rename(hidden, disk(member));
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
  copy_sparsely(disk(member), copy);
  return copy;
}

void StoreCluster::rewind(Member member, const Path& copy) {
  wipe(member);
  copy_sparsely(copy, disk(member));
}

double StoreCluster::counter(Member member, const std::string& name) const {
  return members_[member]->node.metrics.counter(name, "").Value();
}

EtcdGateway StoreCluster::gateway(Member member, const Keys& keys) const {
  EtcdGateway gateway(node(member), keys);
  gateway.set_patience(kPatience);
  return gateway;
}

void StoreCluster::let_pass(Duration time) {
  loop().run_until([] { return false; }, time);
}

std::uint64_t StoreCluster::commit(std::uint32_t segment, std::uint64_t proposer, Duration limit) {
  return await([&] { return client_.commit(proposal(segment, proposer), limit).seed; });
}

}  // namespace layercast
