#include "cluster/control/run/stop.h"

#include <algorithm>
#include <limits>

#include "cluster/collector/messages.h"
#include "cluster/collector/reporter.h"
#include "cluster/control/status/readiness.h"
#include "cluster/control/supervisor/courier.h"
#include "cluster/control/supervisor/supervisor.h"
#include "cluster/store/store_client.h"
#include "os/random_id.h"

namespace layercast::inline control {
namespace {

constexpr Duration kTimeToAnswer = kLinkTimeout / 2;

// It takes the place of the stopped run on the towers' disks too.
RunSettings blank_run() {
  return {.id = random_id(),
          .scenario = {.name = "Off air",
                       .segments = 1,
                       .packet_bytes = 100,
                       .budget = 20,
                       .video = {.sizes = {{100}}},
                       .groups = {{.name = "nobody", .phones = 1, .target_layer = 1}}},
          .blank = true};
}

class Stop {
 public:
  Stop(const ClusterDirectory& cluster, Duration patience)
      : cluster_(cluster),
        patience_(patience),
        network_(loop_, cluster.keys_of(kOperator)),
        monitor_(network_, {.nodes = cluster.layout().with_role(RoleKind::kTower)}),
        members_(network_, {.nodes = cluster.layout().with_role(RoleKind::kStore)}),
        supervisors_(network_, cluster.layout()) {}

  std::optional<RunId> carry_out() {
    const bool hears_both = hears_all(monitor_);
    const NodeState* on_air = tower_on_air(towers_);
    if (on_air != nullptr && !on_air->status.stopped) stopped_ = on_air->status.run;

    supervisors_.stop_faults();
    const bool is_over = on_air == nullptr && has_left_the_air();
    if (hears_both && is_over) {
      supervisors_.claim(highest(&RoleStatus::serial));
      await_supervisors();
      // An earlier attempt may have left this undone.
      await_towers(std::numeric_limits<std::uint64_t>::max(), [](const NodeState& tower) {
        return tower.reachable && tower.status.highest_serial < tower.status.serial;
      });
      return std::nullopt;
    }
    const std::uint64_t serial = store_blank_run(/*asks_which=*/on_air == nullptr && !is_over);
    // A run whose towers play on keeps its say over the faults to come.
    await_towers(serial, &NodeState::reachable);
    supervisors_.claim(serial);
    await_supervisors();
    await_towers(serial, [this](const NodeState& tower) {
      return tower.reachable || supervisors_.was_struck(tower.node);
    });
    return stopped_;
  }

 private:
  std::uint64_t highest(std::uint64_t RoleStatus::*field) const {
    std::uint64_t serial = 0;
    for (const NodeState& tower : towers_) serial = std::max(serial, tower.status.*field);
    return serial;
  }

  // Of the towers' latest run, which none has on air. One whose time they lack airs once they are
  // told it.
  bool has_left_the_air() const {
    const bool has_a_run = highest(&RoleStatus::highest_serial) > 0;
    return std::ranges::any_of(towers_, [&](const NodeState& tower) {
      return tower.reachable && tower.status.serial == highest(&RoleStatus::serial) &&
             (!has_a_run || tower.status.stopped || tower.status.airing.next_slot > 0);
    });
  }

  // By the members' time, or else by the hosts'. No host can make it less than another says.
  std::optional<std::uint32_t> segments_begun(RunId run) {
    std::optional<std::uint32_t> begun;
    const auto hear = [&](const NodeState& state) {
      if (const auto& aired = state.status.run_on_air; aired && state.status.run == run) {
        begun = std::max(begun.value_or(0), aired->segment + 1);
      }
    };
    std::ranges::for_each(members_.nodes(), hear);
    if (begun) return begun;
    const StatusMonitor hosts(network_, {.nodes = cluster_.layout().with_role(RoleKind::kHost)});
    hears_all(hosts);
    std::ranges::for_each(hosts.nodes(), hear);
    return begun;
  }

  bool hears_all(const StatusMonitor& monitor) {
    return loop_.run_until(
        [&] { return std::ranges::all_of(monitor.nodes(), &NodeState::reachable); }, kTimeToAnswer);
  }

  // In a tower's place, which would date the end by its own return.
  void record_the_end(RunId run) {
    const std::optional<std::uint32_t> before = segments_begun(run);
    if (!before) return;
    const Incarnation record{.run = run,
                             .host = kFirstTowerWriter,
                             .id = random_id(),
                             .mark = Incarnation::Mark{.ended_before = before}};
    const Courier courier(network_, cluster_.layout(), kStopService, {seal(record)});
    loop_.run_until([&] { return courier.receipts() >= kCopiesToAcknowledge; }, kTimeToAnswer);
  }

  // The store can say which run that stops, where the towers cannot.
  std::uint64_t store_blank_run(bool asks_which) {
    std::uint64_t serial = highest(&RoleStatus::highest_serial);
    StoreClient store(cluster_.layout(), cluster_.keys_of(kOperator));
    std::vector<KeptRun> runs;
    const auto job = [&] {
      if (asks_which) {
        runs = store.runs(patience_);
        if (!runs.empty() && !runs.back().blank && !runs.back().collected)
          stopped_ = runs.back().id;
      }
      serial = store.begin_run(blank_run(), patience_, serial).serial;
    };
    bool stored = false;
    Worker worker(loop_);
    worker.submit(job, [&] { stored = true; });
    while (!loop_.run_until([&] { return stored; }, patience_)) continue;
    for (const NodeState& member : members_.nodes()) {
      if (asks_which && stopped_ == member.status.finished_run) stopped_.reset();
      // A store that was restored lacks the run whose time its members keep.
      const RunId followed = member.status.run;
      if (asks_which && followed != 0 && std::ranges::count(runs, followed, &KeptRun::id) == 0)
        stopped_ = followed;
    }
    if (stopped_ && std::ranges::none_of(towers_, &NodeState::reachable)) record_the_end(*stopped_);
    return serial;
  }

  void await_towers(std::uint64_t serial, const std::function<bool(const NodeState&)>& is_awaited) {
    const auto lags = [&](const NodeState& tower) {
      return is_awaited(tower) && tower.status.highest_serial < serial;
    };
    if (loop_.run_until([&] { return std::ranges::none_of(towers_, lags); }, patience_)) return;
    const NodeState& tower = *std::ranges::find_if(towers_, lags);
    throw MachineFailure(
        tower.node.name() +
        (tower.status.stopped && !tower.status.is_deaf
             ? " cannot take the run off its disk, and may send it again after a restart"
             : " does not hear the store, and sends until its plans run out"));
  }

  void await_supervisors() {
    // Among a thousand, first answers keep coming for a while.
    for (std::size_t unheard = supervisors_.unheard(); unheard > 0; --unheard) {
      if (!loop_.run_until([&] { return supervisors_.unheard() < unheard; }, kTimeToAnswer)) break;
    }
    loop_.run_until([this] { return !supervisors_.yet_to_obey(); }, patience_);
    if (const std::optional<std::string> node = supervisors_.yet_to_obey()) {
      throw MachineFailure("the supervisor of " + *node + " has not ended the run's faults");
    }
  }

  const ClusterDirectory& cluster_;
  const Duration patience_;
  Loop loop_;
  Network network_;
  StatusMonitor monitor_;
  const std::vector<NodeState>& towers_ = monitor_.nodes();
  StatusMonitor members_;
  SupervisorLinks supervisors_;
  std::optional<RunId> stopped_;
};

}  // namespace

std::optional<RunId> stop_run(const ClusterDirectory& cluster, Duration patience) {
  return Stop(cluster, patience).carry_out();
}

}  // namespace layercast::inline control
