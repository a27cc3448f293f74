#include "cluster/control/supervisor/local_nodes.h"

#include <sys/prctl.h>
#include <sys/times.h>
#include <unistd.h>

#include <algorithm>

#include "core/base/error.h"

namespace layercast::inline control {
namespace {

constexpr int kFailuresBeforeGivingUp = 3;

}  // namespace

LocalNodes::LocalNodes(Loop& loop, const ClusterDirectory& cluster, const RunDirectory& run)
    : endings_(loop.on_signal(SIGCHLD, [this] { collect_endings(); })) {
  // The receivers of a killed host fall to this process, which counts their CPU and sees them end.
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  const Path logs = run.path() / "logs";
  make_directory(logs);
  for (const Node& node : cluster.layout().nodes) {
    const std::string name = node.name();
    add(loop, {.cluster = cluster.path(), .name = name, .data_directory = run.node_directory(name)},
        logs / (name + ".log"));
  }
}

LocalNodes::~LocalNodes() {
  endings_.reset();
  for (const auto& entry : nodes_) entry.second->ask_to_end();
}

void LocalNodes::add(Loop& loop, const NodeRequest& request, const Path& log) {
  auto died = [this, name = request.name, log, failures = 0](const Ending& ending) mutable {
    if (tolerant_ || ++failures < kFailuresBeforeGivingUp) return;
    throw MachineFailure(name + " " + ending.describe() + " before air time. Its log, " +
                         log.string() + ", ends with: " + last_line(log));
  };
  nodes_[request.name] = std::make_unique<SupervisedNode>(loop, request, log, died);
}

void LocalNodes::collect_endings() {
  collect_children([&](pid_t pid) {
    const auto owner =
        std::ranges::find_if(nodes_, [&](const auto& entry) { return entry.second->is(pid); });
    if (owner != nodes_.end()) owner->second->check();
    return owner != nodes_.end();
  });
}

void LocalNodes::strike(const Fault& fault) {
  nodes_.at(fault.node)->strike(fault.kind, from_seconds(fault.for_s));
}

Duration family_cpu_time() {
  tms used{};
  times(&used);
  const auto ticks = static_cast<double>(used.tms_cutime + used.tms_cstime);
  return process_cpu_time() + from_seconds(ticks / sysconf(_SC_CLK_TCK));
}

}  // namespace layercast::inline control
