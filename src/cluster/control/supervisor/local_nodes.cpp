#include "cluster/control/supervisor/local_nodes.h"

#include <sys/prctl.h>
#include <sys/times.h>
#include <unistd.h>

#include <algorithm>

#include "core/base/error.h"

namespace layercast::inline control {
namespace {

constexpr int kFailuresBeforeGivingUp = 3;

// Both are empty if there is no split.
struct Sides {
  std::vector<int> hosts;
  std::vector<int> back_end;
};

Sides sides_of(const std::vector<int>& all, CpuSplit split) {
  if (split.back_end == 0 || split.back_end >= all.size()) return {};
  return {{all.begin(), all.end() - split.back_end}, {all.end() - split.back_end, all.end()}};
}

SupervisedNode::Cpus cpus_for(RoleKind role, const Sides& sides, CpuSplit split) {
  if (role == RoleKind::kHost) {
    return split.is_set_aside ? SupervisedNode::Cpus{sides.hosts, sides.hosts}
                              : SupervisedNode::Cpus{};
  }
  const bool is_held = split.is_set_aside && (role != RoleKind::kTower || split.holds_towers);
  return {is_held ? sides.back_end : std::vector<int>{}, sides.back_end};
}

}  // namespace

LocalNodes::LocalNodes(Loop& loop, const ClusterDirectory& cluster, const RunDirectory& run,
                       CpuSplit split)
    : endings_(loop.on_signal(SIGCHLD, [this] { collect_endings(); })) {
  // The receivers of a killed host fall to this process, which counts their CPU and sees them end.
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  const Path logs = run.path() / "logs";
  make_directory(logs);
  const Sides sides = sides_of(cpus_, split);
  for (const Node& node : cluster.layout().nodes) {
    const std::string name = node.name();
    add(loop, {.cluster = cluster.path(), .name = name, .data_directory = run.node_directory(name)},
        logs / (name + ".log"), cpus_for(node.role, sides, split));
  }
  if (split.is_set_aside && !sides.back_end.empty()) keep_all_threads_to(sides.back_end);
}

LocalNodes::~LocalNodes() {
  keep_all_threads_to(cpus_);
  endings_.reset();
  for (const auto& entry : nodes_) entry.second->ask_to_end();
}

void LocalNodes::add(Loop& loop, const NodeRequest& request, const Path& log,
                     SupervisedNode::Cpus cpus) {
  auto died = [this, name = request.name, log, failures = 0](const Ending& ending) mutable {
    if (tolerant_ || ++failures < kFailuresBeforeGivingUp) return;
    throw MachineFailure(name + " " + ending.describe() + " before air time. Its log, " +
                         log.string() + ", ends with: " + last_line(log));
  };
  nodes_[request.name] =
      std::make_unique<SupervisedNode>(loop, request, log, died, std::move(cpus));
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
