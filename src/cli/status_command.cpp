#include <fmt/core.h>

#include <algorithm>

#include "cli/command.h"
#include "cli/table.h"
#include "cluster/control/registry/running_cluster.h"
#include "cluster/control/status/health.h"
#include "cluster/control/status/readiness.h"
#include "cluster/layout/address.h"
#include "core/scenario/wording.h"
#include "os/machine.h"
#include "results/export/json.h"

namespace layercast::inline cli {
namespace {

using Json = nlohmann::ordered_json;

bool is_ready(const NodeState& state) { return trouble_of(state).empty(); }

// A tower that knows its run to be on air, or null.
const NodeState* sender_in(const Health& health) {
  const NodeState* tower = tower_on_air(health.nodes);
  return tower != nullptr && tower->status.run_on_air ? tower : nullptr;
}

std::string state_in_words(const NodeState& state, const NodeState* sender) {
  if (!is_ready(state)) return trouble_of(state);
  const bool is_hindered =
      sender != nullptr && state.status.run == sender->status.run && !state.status.obstacle.empty();
  return is_hindered ? "ready, but in this run: " + state.status.obstacle : "ready";
}

Json health_json(const Health& health) {
  Json run;
  if (const NodeState* tower = sender_in(health)) {
    const RunOnAir& aired = *tower->status.run_on_air;
    run = {{"id", fmt::format("{:016x}", tower->status.run)},
           {"name", aired.name},
           {"segment", aired.segment},
           {"segments", aired.segments}};
  }
  Json nodes = Json::array();
  for (const NodeState& state : health.nodes) {
    const Node node = state.node.latest();
    const bool is_placed = !node.address.empty();
    nodes.push_back({{"name", node.name()},
                     {"role", name_of(node.role)},
                     {"ready", is_ready(state)},
                     {"trouble", is_ready(state) ? Json() : Json(trouble_of(state))},
                     {"address", is_placed ? Json(node.address) : Json()},
                     {"metrics_port", is_placed ? Json(node.port(Port::kMetrics)) : Json()}});
  }
  return {{"ready", health.obstacles.empty()},
          {"obstacles", health.obstacles},
          {"run", run},
          {"nodes", nodes}};
}

void print_health(const Health& health) {
  for (const std::string& obstacle : health.obstacles) fmt::print("Not ready: {}.\n", obstacle);
  fmt::print("{} of {} nodes are ready{}.\n", std::ranges::count_if(health.nodes, is_ready),
             health.nodes.size(), health.obstacles.empty() ? ", so a run could start" : "");
  if (const NodeState* tower = sender_in(health)) {
    const RunOnAir& aired = *tower->status.run_on_air;
    fmt::print("On air: run {:016x}, {}, at segment {} of {}.\n\n", tower->status.run,
               in_quotes(aired.name), aired.segment, aired.segments);
  } else {
    fmt::print("No tower within reach has a run on air.\n\n");
  }
  std::vector<Row> rows{{"Node", "Address", "State"}};
  for (const NodeState& state : health.nodes) {
    const Node node = state.node.latest();
    rows.push_back({node.name(),
                    node.address.empty() ? "-" : with_port(node.address, node.first_port),
                    state_in_words(state, sender_in(health))});
  }
  print_table(rows, rows.front().size());
}

class StatusCommand : public Command {
  void declare(Options& options) override {
    options.required("CLUSTER", cluster_, "The directory that init wrote");
    options.optional("--min-hosts", min_hosts_, "The hosts that a run needs; nine tenths");
    options.flag("--json", json_, "Print the state as JSON");
  }

  ExitStatus run() override {
    const RunningCluster cluster(cluster_);
    allow_links_to(cluster.layout().nodes.size());
    Health health = check_health(cluster, hosts_needed(cluster.layout(), min_hosts_));
    std::ranges::stable_sort(health.nodes, {}, is_ready);
    if (json_) {
      fmt::print("{}\n", json_text(health_json(health)));
    } else {
      print_health(health);
    }
    return health.obstacles.empty() ? ExitStatus::kSuccess : ExitStatus::kMachineFailed;
  }

  Path cluster_;
  std::optional<std::uint32_t> min_hosts_;
  bool json_ = false;
};

const Registration<StatusCommand> kStatus("status", "Show a cluster's nodes, and its run on air");

}  // namespace
}  // namespace layercast::inline cli
