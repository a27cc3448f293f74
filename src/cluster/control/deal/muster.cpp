#include "cluster/control/deal/muster.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <set>

#include "cluster/control/run/waiting.h"
#include "cluster/control/supervisor/supervisor.h"
#include "results/format/compression.h"

namespace layercast::inline control {
namespace {

class Muster {
 public:
  Muster(const ClusterDirectory& cluster, const RunSettings& draft, const Plan& dearest,
         const RehearsalOptions& options)
      : draft_(draft),
        settings_(compress(serialize(draft))),
        plan_(serialize(dearest)),
        options_(options),
        network_(loop_, cluster.keys_of(kOperator)),
        supervisors_(network_, cluster.layout()),
        monitor_(network_, cluster.layout()) {}

  std::vector<HostMachine> call() {
    try {
      try_hosts();
      await_hosts(
          "Nodes timed", [this] { return time_machines(); }, options_.patience + kWaitForSpares);
      return machines();
    } catch (const MachineFailure&) {
      if (const NodeState* tower = tower_on_air(monitor_.nodes())) {
        options_.announce(fmt::format("Run {:016x} stays on air.", tower->status.run));
      }
      throw;
    }
  }

 private:
  using States = std::vector<NodeState>;

  bool is_beside_a_run() const {
    return tower_on_air(monitor_.nodes()) != nullptr || supervisors_.has_met_faults();
  }

  // With no run on air, hosts start their receivers only for the real one.
  void try_hosts() {
    monitor_.order_trial({draft_.id});
    await_hosts(
        "Nodes that are there", [this] { return prospects(); }, options_.patience);
    monitor_.withdraw_trial();
    if (!is_beside_a_run()) return;
    monitor_.order_trial({++draft_.id, settings_, options_.force});
    await_hosts(
        "Nodes that could start", [this] { return prospects(); }, options_.patience);
    const std::string crowded = crowded_host(prospects(), draft_);
    if (!crowded.empty() && !options_.force) throw HostCrowded(crowded);
  }

  void await_hosts(std::string_view task, const std::function<States()>& states,
                   Duration patience) {
    const std::size_t all = monitor_.nodes().size();
    Readiness state;
    const auto enough = [&] {
      state = readiness(states(), draft_.id, options_.spare_hosts);
      options_.progress(awaiting(task, state), state.ready, all);
      if (!state.obstacle.empty()) throw MachineFailure(state.obstacle);
      return state.enough;
    };
    Stragglers stragglers;
    const auto done = [&] {
      return enough() && (stragglers.are_given_up(state) || state.awaited_hosts == 0 ||
                          std::ranges::includes(given_up_, state.unready_hosts));
    };
    poll_until(loop_, stop_, done, BootClock::now() + patience);
    if (!state.enough) throw not_ready(state);
    given_up_ = state.unready_hosts;
    options_.progress(task, all, all);
  }

  // Towers are tried later, on the settings as they will be stored.
  States prospects() const {
    States states = after_trial(monitor_.nodes(), draft_.id,
                                std::bind_front(&SupervisorLinks::is_struck, &supervisors_));
    for (NodeState& state : states) {
      if (state.node.role == RoleKind::kTower) state.status = {draft_.id, true};
    }
    return states;
  }

  bool has_passed(const NodeState& state) const {
    return state.node.role == RoleKind::kHost && is_ready_for(state, draft_.id);
  }

  // Asks the first host of each machine, and the next if that one drops out. A host is ready once
  // its machine is timed.
  States time_machines() {
    States states = prospects();
    std::map<std::uint64_t, std::vector<std::size_t>> untimed;
    for (std::size_t node = 0; node < states.size(); ++node) {
      NodeState& state = states[node];
      if (!has_passed(state)) asked_.erase(node);
      if (!has_passed(state) || supervisors_.is_struck(state.node)) continue;
      if (state.trial.speed) speeds_.emplace(state.machine, *state.trial.speed);
      state.status.ready = speeds_.contains(state.machine);
      if (!state.status.ready) untimed[state.machine].push_back(node);
    }
    for (const auto& [machine, nodes] : untimed) {
      if (!asked_.insert(nodes.front()).second) continue;
      const std::uint32_t hosts = nodes.size();
      const TimingOrder timing{plan_, hosts * draft_.assignment().most_seats(),
                               hosts * draft_.receivers_per_host, is_beside_a_run()};
      monitor_.order_once(nodes.front(),
                          {.run = draft_.id, .settings = settings_, .timing = timing});
    }
    return states;
  }

  std::vector<HostMachine> machines() {
    std::map<std::uint64_t, HostMachine> timed;
    std::vector<std::uint32_t> struck;
    for (const NodeState& state : time_machines()) {
      if (state.node.role != RoleKind::kHost) {
        ++timed[state.machine].back_end_nodes;
        timed[state.machine].towers += state.node.role == RoleKind::kTower ? 1 : 0;
      } else if (has_passed(state)) {
        (supervisors_.is_struck(state.node) ? struck : timed[state.machine].hosts)
            .push_back(state.node.index);
      }
    }
    std::vector<HostMachine> found;
    for (auto& [id, machine] : timed) {
      if (machine.hosts.empty()) continue;
      machine.speed = speeds_.at(id);
      found.push_back(std::move(machine));
    }
    const MachineSpeed slowest = slowest_host_in(found);
    for (const std::uint32_t host : struck) found.push_back({slowest, {host}});
    return found;
  }

  // It stands for a host that an earlier run's fault still keeps from being timed.
  static MachineSpeed slowest_host_in(std::span<const HostMachine> machines) {
    MachineSpeed slowest{.cores = 1};
    for (const HostMachine& machine : machines) {
      const MachineSpeed own{machine.speed.cores / machine.hosts.size(), machine.speed.phone};
      if (own.phone.cores * slowest.cores > slowest.phone.cores * own.cores) slowest = own;
    }
    return slowest;
  }

  RunSettings draft_;
  const std::string settings_;
  const std::string plan_;
  const RehearsalOptions& options_;
  Loop loop_;
  const StopRequest stop_{loop_};
  Network network_;
  SupervisorLinks supervisors_;
  StatusMonitor monitor_;
  std::vector<std::uint32_t> given_up_;  // Nobody waits for these hosts again.
  std::set<std::size_t> asked_;          // The nodes that have an order to time their machines.
  std::map<std::uint64_t, MachineSpeed> speeds_;
};

}  // namespace

std::vector<HostMachine> muster_hosts(const ClusterDirectory& cluster, const RunSettings& draft,
                                      const Plan& dearest, const RehearsalOptions& options) {
  return Muster(cluster, draft, dearest, options).call();
}

}  // namespace layercast::inline control
