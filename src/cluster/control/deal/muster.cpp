#include "cluster/control/deal/muster.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <set>

#include "cluster/control/run/air_holder.h"
#include "cluster/control/run/waiting.h"
#include "cluster/control/supervisor/supervisor.h"
#include "results/format/compression.h"

namespace layercast::inline control {
namespace {

// Equal for nodes that surely share their cores.
using MachineKey = std::pair<std::uint64_t, std::string>;

MachineKey key_of(const NodeState& state) {
  if (!state.resources) return {};
  return {state.resources->cores_id, state.resources->machine_name};
}

class Muster {
 public:
  Muster(const ClusterDirectory& cluster, const RunSettings& draft, const DearestPlans& dearest,
         const Costs& tower_here, const RehearsalOptions& options)
      : draft_(draft),
        settings_(compress(serialize(draft))),
        timing_{serialize(dearest.for_the_crowd), serialize(dearest.for_a_phone)},
        stretch_share_(dearest.stretch_share),
        tower_here_(tower_here),
        options_(options),
        network_(loop_, cluster.keys_of(kOperator)),
        supervisors_(network_, cluster.layout()),
        monitor_(network_, cluster.layout()) {}

  std::vector<MusteredNode> call() {
    try {
      try_hosts();
      await_hosts(
          "Nodes timed", [this] { return time_machines(); }, options_.patience + kWaitForSpares);
      const States states = time_machines();
      refuse_crowded(states);
      poll_until(
          loop_, stop_, [this] { return time_towers(); }, BootClock::now() + options_.patience);
      return mustered(states);
    } catch (const AirTaken&) {
      throw;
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

  // With no run on air, hosts start their receivers only for the real one. The last order stands,
  // or a link that opens again would hear of no trial.
  void try_hosts() {
    monitor_.order_trial({draft_.id});
    await_hosts(
        "Nodes that are there", [this] { return prospects(); }, options_.patience);
    if (!is_beside_a_run()) return;
    monitor_.withdraw_trial();
    monitor_.order_trial({++draft_.id, settings_, options_.force});
    await_hosts(
        "Nodes that could start", [this] { return prospects(); }, options_.patience);
    refuse_crowded(prospects());
  }

  void refuse_crowded(const States& states) const {
    const std::string crowded = crowded_host(states, draft_);
    if (!crowded.empty() && !options_.force) throw HostCrowded(crowded);
  }

  void await_hosts(std::string_view task, const std::function<States()>& states,
                   Duration patience) {
    const std::size_t all = monitor_.nodes().size();
    Readiness state;
    const auto enough = [&] {
      refuse_taken_air(monitor_.nodes(), supervisors_, options_);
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
    std::map<MachineKey, std::vector<std::size_t>> untimed;
    std::map<std::uint64_t, std::set<std::string>> names;
    for (std::size_t node = 0; node < states.size(); ++node) {
      NodeState& state = states[node];
      if (!has_passed(state)) asked_.erase(node);
      if (!has_passed(state) || supervisors_.is_struck(state.node)) continue;
      const MachineKey machine = key_of(state);
      names[machine.first].insert(machine.second);
      if (state.trial.speed) speeds_.emplace(machine, *state.trial.speed);
      state.status.ready = speeds_.contains(machine);
      if (!state.status.ready) {
        untimed[machine].push_back(node);
      } else if (state.resources) {
        state.status.most_receivers = most_to_restart(speeds_.at(machine).costs.receiver.start,
                                                      draft_.scenario, state.resources->cores);
      }
    }
    for (const auto& [machine, nodes] : untimed) {
      if (!asked_.insert(nodes.front()).second) continue;
      const std::uint32_t hosts = nodes.size();
      TimingOrder timing = timing_;
      timing.share = {hosts * draft_.assignment().most_seats(), hosts * draft_.receivers_per_host,
                      names.at(machine.first).size() > 1};
      timing.beside_a_run = is_beside_a_run();
      order(nodes.front(), timing);
    }
    return states;
  }

  // After the hosts, whose cores they may share. Returns whether none is awaited.
  bool time_towers() {
    bool is_done = true;
    for (std::size_t node = 0; node < monitor_.nodes().size(); ++node) {
      const NodeState& state = monitor_.nodes()[node];
      if (state.node.role != RoleKind::kTower || key_of(state) == here_) continue;
      const bool has_tried = state.trial.run == draft_.id && state.trial.obstacle.empty();
      if (!state.reachable || !has_tried || state.trial.speed) continue;
      if (asked_.insert(node).second) order(node, {.beside_a_run = is_beside_a_run()});
      is_done = false;
    }
    return is_done;
  }

  void order(std::size_t node, const TimingOrder& timing) {
    monitor_.order_once(node, {.run = draft_.id, .settings = settings_, .timing = timing});
  }

  std::vector<MusteredNode> mustered(const States& timed) const {
    std::vector<MusteredNode> nodes;
    for (const NodeState& host : timed) {
      if (!has_passed(host)) continue;
      nodes.push_back(
          {host.node, host.resources, host.resources ? speeds_.at(key_of(host)) : MachineSpeed()});
      nodes.back().speed.costs.phone.cores *= stretch_share_;
    }
    for (const NodeState& state : monitor_.nodes()) {
      if (state.node.role == RoleKind::kHost || !state.resources) continue;
      MachineSpeed speed;
      if (state.node.role == RoleKind::kTower)
        speed.costs = state.trial.run == draft_.id && state.trial.speed ? state.trial.speed->costs
                                                                        : tower_here_;
      nodes.push_back({state.node, state.resources, speed});
    }
    return nodes;
  }

  const MachineKey here_{cores_id(), machine_name()};
  RunSettings draft_;
  const std::string settings_;
  const TimingOrder timing_;
  const double stretch_share_;
  const Costs tower_here_;
  const RehearsalOptions& options_;
  Loop loop_;
  const StopRequest stop_{loop_};
  Network network_;
  SupervisorLinks supervisors_;
  StatusMonitor monitor_;
  std::vector<std::uint32_t> given_up_;  // Nobody waits for these hosts again.
  std::set<std::size_t> asked_;          // The nodes that have an order to time their machines.
  std::map<MachineKey, MachineSpeed> speeds_;
};

}  // namespace

std::vector<MusteredNode> muster_nodes(const ClusterDirectory& cluster, const RunSettings& draft,
                                       const DearestPlans& dearest, const Costs& tower_here,
                                       const RehearsalOptions& options) {
  return Muster(cluster, draft, dearest, tower_here, options).call();
}

}  // namespace layercast::inline control
