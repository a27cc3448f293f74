#include "cluster/control/run/rehearsal.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "cluster/collector/roll_call.h"
#include "cluster/control/run/air_holder.h"
#include "cluster/control/run/air_watch.h"
#include "cluster/control/run/collection.h"
#include "cluster/control/run/drill.h"
#include "cluster/control/run/event_log.h"
#include "cluster/control/run/kept_runs.h"
#include "cluster/control/run/state_writer.h"
#include "cluster/control/run/waiting.h"
#include "cluster/control/status/readiness.h"
#include "cluster/control/stop_request.h"
#include "cluster/control/supervisor/fault_recorder.h"
#include "cluster/control/supervisor/local_nodes.h"
#include "cluster/control/supervisor/supervisor.h"
#include "cluster/feed/clock/timekeeper.h"
#include "cluster/feed/timing.h"
#include "core/field/kernel.h"
#include "os/machine.h"
#include "results/format/compression.h"

namespace layercast::inline control {
namespace {

using namespace std::chrono_literals;

// How long it waits to hear from them before it begins, as which run the second tower holds.
constexpr Duration kWaitForNews = 1s;
// How long a run that was replaced waits for the reports that are on their way.
constexpr Duration kWaitWhenReplaced = 5s;
constexpr RunId kUnknownRun = 0;
constexpr Duration kDiskCheckPeriod = 100ms;
constexpr std::uint64_t kLeastFreeBytes = 1 << 20;

// Before segment 0, every node must learn the run time. The towers then need half the lead, or they
// would not vouch for their first slots.
Duration time_to_synchronise(const RunDirectory& run) {
  return kLead / 2 + kSilence + run.settings().hosts * 4ms;
}

Layout taking_part(Layout layout, const RunSettings& settings) {
  std::erase_if(layout.nodes, [&](const Node& node) {
    return node.role == RoleKind::kHost &&
           std::ranges::binary_search(settings.left_out, node.index);
  });
  return layout;
}

void remove_if_still_own(const RunDirectory& run, const Path& part) {
  try {
    run.refuse_if_gone();
    std::error_code ignored;
    remove_all(part, ignored);
  } catch (const MachineFailure&) {  // It may be another run's by now.
  }
}

class Rehearsal {
 public:
  // The nodes of a run on this machine have no supervisors.
  Rehearsal(RunDirectory& run, const ClusterDirectory& cluster, const RehearsalOptions& options,
            bool supervised)
      : run_(run),
        scenario_(run.settings().scenario),
        cluster_(cluster),
        options_(options),
        network_(loop_, cluster.keys_of(kOperator)),
        supervisors_(supervised ? std::make_unique<SupervisorLinks>(network_, cluster.layout())
                                : nullptr),
        local_hosts_(supervised ? nullptr
                                : std::make_unique<RollLinks>(network_, cluster.layout())),
        monitor_(network_, layout_,
                 [this](const NodeState& before, const NodeState& after) { saw(before, after); }) {
    for (const Node& node : layout_.nodes) {
      if (!supervised || std::ranges::count(scenario_.faults, node.name(), &Fault::node) == 0)
        continue;
      timekeeper_.serve(network_.dial(node, kTimeService, {}, Port::kSupervisor));
    }
  }

  Loop& loop() { return loop_; }
  Network& network() { return network_; }
  SupervisorLinks& supervisors() { return *supervisors_; }

  void hear(const std::string& node, const FaultRecord& record) {
    if (drill_ && drill_->hear(node, record) && writer_) writer_->save_soon();
  }

  // Makes this the run of a cluster that may have another on air, and waits for the nodes. The
  // store's taking it ends the other, so the nodes try this one first.
  void take_the_air() {
    looks_for_others_ = true;
    const auto has_news_of_a_tower = [this] {
      refuse_obstacles();
      return std::ranges::any_of(monitor_.nodes(), [this](const NodeState& state) {
        return state.node.role == RoleKind::kTower &&
               (state.reachable || supervisors_->is_struck(state.node));
      });
    };
    if (!await(has_news_of_a_tower, BootClock::now() + options_.patience)) refuse_unready(nodes());
    if (!options_.replace) await_free_air(0, 2 * kLinkTimeout);
    // The other run's faults may be all that is in the way. They stay until the rest have passed.
    pass_trial();
    if (!options_.replace) refuse_to_lift_faults();
    wake_the_store();
    ask_store([&](StoreClient& store) {
      store.newer_run(std::numeric_limits<std::uint64_t>::max(), options_.patience);
    });
    supervisors_->lift_faults();
    const std::uint64_t known_serial = serial_at_towers();
    const std::optional<RunId> replaced = pass_trial();
    monitor_.withdraw_trial();
    if (options_.replace && replaced && *replaced != kUnknownRun) {
      options_.announce(fmt::format("Taking the air from run {:016x}.", *replaced));
    }
    options_.replace ? publish_settings(known_serial) : publish_unless_taken(known_serial);
    supervisors_->claim(*serial_);
    await_nodes();
    if (!replaced) refuse_crowded_hosts(monitor_.nodes());
  }

  // The highest that a tower holds. Towers ignore a run that is not above it, and a store that was
  // restored or wiped does not know it.
  std::uint64_t serial_at_towers() {
    const auto in_reach = [this](std::uint32_t towers) {
      refuse_obstacles();
      return towers <= std::ranges::count_if(monitor_.nodes(), [](const NodeState& state) {
               return state.node.role == RoleKind::kTower && state.reachable;
             });
    };
    if (!await([&] { return in_reach(1); }, BootClock::now() + options_.patience))
      refuse_unready(nodes());
    await([&] { return in_reach(kTowers); }, BootClock::now() + kWaitForNews);
    std::uint64_t serial = 0;
    for (const NodeState& state : monitor_.nodes()) {
      if (state.node.role != RoleKind::kTower) continue;
      serial = std::max(serial, state.status.highest_serial);
    }
    return serial;
  }

  // The patience is for each piece, so large settings take as long as the link needs. The run then
  // has its serial, unless another has been stored since the `last`.
  void publish_settings(std::uint64_t known_serial = 0, std::optional<std::uint64_t> last = {}) {
    looks_for_others_ = false;
    std::optional<std::uint64_t> serial;
    ask_store([&](StoreClient& store) {
      try {
        serial = begin_run(store, run_.settings(), options_.patience, known_serial, last);
      } catch (const RunOvertaken&) {
      }
    });
    serial_ = serial;
  }

  // The store takes this run only right after one that the towers have shown to be off air. So of
  // two that race, the second finds the first.
  void publish_unless_taken(std::uint64_t known_serial) {
    while (!serial_) {
      std::uint64_t last = 0;
      ask_store([&](StoreClient& store) { last = store.last_serial(options_.patience); });
      looks_for_others_ = true;
      if (!await_free_air(last, 2 * kLinkTimeout) && is_readable(last) &&
          !await_free_air(last, options_.patience)) {
        throw MachineFailure(
            "no tower hears the store, whose last run may be about to go on air. --wait gives "
            "them longer");
      }
      publish_settings(known_serial, last);
    }
  }

  void await_nodes() {
    const std::size_t all = monitor_.nodes().size();
    const auto enough = [&] {
      refuse_obstacles();
      const Readiness state = nodes();
      options_.progress(awaiting("Nodes ready", state), state.ready, all);
      return state.enough;
    };
    if (!await(enough, BootClock::now() + options_.patience)) refuse_unready(nodes());
    Stragglers stragglers;
    await([&] { return (enough() && all_ready()) || stragglers.are_given_up(nodes()); },
          Instant::max());
    if (const Readiness state = nodes(); !state.unready_hosts.empty()) {
      if (!state.enough) refuse_unready(state);
      throw HostsLost(state.missing, state.unready_hosts);
    }
    if (!all_ready()) options_.announce("Starting although " + nodes().missing + ".");
    options_.progress("Nodes ready", all, all);
  }

  // When the wait for reports ends. Once the start is fixed.
  Instant latest_end() const { return due() + options_.patience; }

  bool all_ready() const { return nodes().ready == monitor_.nodes().size(); }

  // Once the broadcast is over.
  const Copy& copy() const { return copy_; }

  RunLog broadcast(Duration countdown, const Drill::Send& send,
                   const Collection::AllWell& all_well) {
    start_ = BootClock::now() + countdown + times_.head_start();
    timekeeper_.start_at(*start_, [this](Instant start) {
      start_ = start;
      if (drill_) drill_->move_start(start);
    });
    Collection collection(loop_, network_, cluster_, run_);
    drill_.emplace(loop_, run_.settings(), options_, events_, *start_, send);

    run_to(0s);
    refuse_if_replaced();
    writer_.emplace(loop_, run_, [this] { return StateWriter::State{monitor_.nodes(), log()}; });
    writer_->save_now();
    events_.awake(run_time());
    options_.announce("On air.");
    AirWatch air(run_.settings());
    const Subscription looks = loop_.every(kBeat, [&] {
      if (stopped_) collection.wait_at_most(kWaitWhenReplaced);
      const Duration now = run_time();
      if (events_.awake(now) && writer_) writer_->save_soon();
      if (replaced_ || events_.has_just_woken(now)) return;
      for (const std::string& news : air.look(monitor_.nodes(), now)) {
        options_.announce(news);
      }
    });
    for (std::uint32_t segment = 0; segment < scenario_.segments && !is_cut_short(); ++segment) {
      options_.progress("Segments on air", segment, scenario_.segments);
      run_to(times_.frame_start(segment + 1));
    }
    options_.progress("Segments on air", scenario_.segments, scenario_.segments);
    run_to(times_.block_end(scenario_.segments - 1));
    if (replaced_) {
      options_.announce(stopped_ ? "The run was stopped."
                                 : "Another run has taken the air, so this one ends here.");
    }
    copy_ = replaced_
                ? collection.finish(BootClock::now(), kWaitWhenReplaced, stop_, no_progress)
                : collection.finish(due(), options_.patience, stop_, options_.progress, all_well);
    drill_->call_off();
    loop_.run_until([this] { return is_cut_short() || !drill_->awaits_word(); }, kLinkTimeout);
    writer_->save_now();
    writer_.reset();
    return log();
  }

 private:
  Duration run_time() const { return BootClock::now() - *start_; }

  Instant due() const { return *start_ + times_.deadline(scenario_.segments - 1); }

  bool is_cut_short() const { return stop_.made() || replaced_; }

  void run_to(Duration time) {
    loop_.run_until([this] { return is_cut_short(); }, time - run_time());
  }

  bool await(const std::function<bool()>& done, Instant limit) {
    const auto done_or_replaced = [&] {
      if (looks_for_others_) refuse_taken_air(monitor_.nodes(), *supervisors_, options_);
      if (done()) return true;
      refuse_if_replaced();
      return false;
    };
    return poll_until(loop_, stop_, done_or_replaced, limit);
  }

  // Until a tower has taken the run with this serial, and none is still finding its run's time.
  // Returns whether one has taken it.
  bool await_free_air(std::uint64_t serial, Duration limit) {
    std::uint64_t highest = 0;
    const auto can_tell = [&] {
      bool is_finding_the_time = false;
      for (const NodeState& state : monitor_.nodes()) {
        if (!state.reachable) continue;
        is_finding_the_time |= state.status.on_air && !state.status.run_on_air;
        highest = std::max({highest, state.status.serial, state.status.highest_serial});
      }
      return highest >= serial && !is_finding_the_time;
    };
    await(can_tell, BootClock::now() + limit);
    await([this] { return !may_an_unheard_host_play(monitor_.nodes()); }, Instant::max());
    return highest >= serial;
  }

  // No tower will ever take a run whose record is damaged, so that must not keep others out.
  bool is_readable(std::uint64_t serial) {
    bool found = false;
    ask_store([&](StoreClient& store) {
      try {
        found = store.newer_run(serial - 1, options_.patience).has_value();
      } catch (const BadInput&) {
      }
    });
    return found;
  }

  // A run's faults may hold every node that could speak of it. Their supervisors know its end.
  void refuse_to_lift_faults() const {
    const auto striking = supervisors_->striking_run();
    if (!striking || towers_know_better(monitor_.nodes(), striking->first)) return;
    throw refusal_for({striking->first, {.segments = striking->second, .segment_ms = 1000}},
                      std::chrono::system_clock::now());
  }

  // Its own faults may keep its towers from saying so.
  bool another_may_be_on_air() const {
    return tower_on_air(monitor_.nodes()) != nullptr || supervisors_->has_met_faults();
  }

  // Returns the run on air once enough nodes have passed, or nothing once no run is on air.
  std::optional<RunId> pass_trial() {
    if (!another_may_be_on_air()) return std::nullopt;
    const NodeState* tower = tower_on_air(monitor_.nodes());
    const RunId other = tower != nullptr ? tower->status.run : kUnknownRun;
    const RunId id = run_.settings().id;
    const std::size_t all = monitor_.nodes().size();
    monitor_.order_trial({id, compress(serialize(run_.settings())), options_.force});
    Readiness state;
    const auto is_settled = [&] {
      state = readiness(prospects(), id, spare_hosts_);
      options_.progress(awaiting("Nodes that could start", state), state.ready, all);
      return state.enough || !state.obstacle.empty() || !another_may_be_on_air();
    };
    const Instant limit = BootClock::now() + options_.patience;
    try {
      // A spare may show that the others are misled.
      await([&] { return is_settled() && state.ready == all; }, BootClock::now() + kWaitForNews);
      await(is_settled, limit);
      options_.progress("Nodes that could start", all, all);
      if (!state.obstacle.empty()) throw MachineFailure(state.obstacle);
      if (!another_may_be_on_air()) return std::nullopt;
      if (!state.enough) refuse_unready(state);
      refuse_crowded_hosts(prospects());
    } catch (const AirTaken&) {
      throw;
    } catch (const MachineFailure&) {
      if (other != kUnknownRun) options_.announce(fmt::format("Run {:016x} stays on air.", other));
      throw;
    }
    return other;
  }

  // A lifted fault costs the other run its verdict, so no member is woken to be alone. One that is
  // woken needs the collectors: see FaultOrders.
  void wake_the_store() {
    const auto has_two = [](std::span<const NodeState> states, RoleKind role) {
      return 2 <= std::ranges::count_if(states, [&](const NodeState& state) {
               return state.node.role == role && state.reachable;
             });
    };
    const auto may_answer = [&] {
      return !supervisors_->has_met_faults() || has_two(prospects(), RoleKind::kStore);
    };
    if (!await(may_answer, BootClock::now() + options_.patience)) refuse_silent_store();
    std::set spared{RoleKind::kTower, RoleKind::kHost};
    if (has_two(monitor_.nodes(), RoleKind::kCollector)) spared.insert(RoleKind::kCollector);
    supervisors_->lift_faults(spared);
  }

  std::vector<NodeState> prospects() const {
    return after_trial(monitor_.nodes(), run_.settings().id,
                       std::bind_front(&SupervisorLinks::is_struck, supervisors_.get()));
  }

  void refuse_crowded_hosts(std::span<const NodeState> states) const {
    const std::string why = crowded_host(states, run_.settings());
    if (!why.empty() && !options_.force) throw HostCrowded(why);
  }

  void ask_store(const std::function<void(StoreClient&)>& request) {
    bool done = false;
    Worker worker(loop_);
    const Subscription on_exit(nullptr, [&](void* /*nothing*/) {
      if (!done) store_.cancel();
    });
    worker.submit([&] { request(store_); }, [&] { done = true; });
    const auto answered = [&] {
      refuse_obstacles();
      return done;
    };
    try {
      await(answered, Instant::max());
    } catch (const StoreUnreachable& failure) {
      if (nodes().missing.empty()) throw MachineFailure(failure.what());
      refuse_silent_store();
    }
  }

  [[noreturn]] void refuse_silent_store() const {
    throw MachineFailure("the store does not answer: " + nodes().missing +
                         held_fault(RoleKind::kStore) +
                         ". It needs two members that have kept running, or else all three");
  }

  // To follow the list of what is missing.
  std::string held_fault(std::optional<RoleKind> only = {}) const {
    for (const NodeState& state : monitor_.nodes()) {
      if (only && state.node.role != *only) continue;
      if (state.reachable || !supervisors_ || !supervisors_->is_held(state.node)) continue;
      return "; another `run` has struck " + state.node.name() +
             " with a fault, which lasts until its time is up or that command ends";
    }
    return {};
  }

  [[noreturn]] void refuse_unready(const Readiness& state) const {
    throw not_ready(state, held_fault());
  }

  // Nodes sit out a full disk, and the verdict would blame the cell for what that costs.
  void refuse_full_disk() const {
    if (free_disk_space(run_.path()) >= kLeastFreeBytes) return;
    throw MachineFailure(fmt::format("the disk that holds {} is full", run_.path().string()));
  }

  Readiness nodes() const { return readiness(monitor_.nodes(), run_.settings().id, spare_hosts_); }

  void refuse_if_replaced() const {
    if (stopped_) throw MachineFailure("the run was stopped before air time");
    if (replaced_) throw MachineFailure("another run has taken the cluster before air time");
  }

  // An obstacle will not go away by itself, so nobody is kept waiting for it.
  void refuse_obstacles() const {
    if (const std::string obstacle = nodes().obstacle; !obstacle.empty()) {
      throw MachineFailure(obstacle);
    }
  }

  void give_way(bool is_stopped) {
    if (std::exchange(replaced_, true)) return;
    stopped_ = is_stopped;
    if (drill_) drill_->call_off();
  }

  // No tower tells of a `stop` if both are dead, or after the last block.
  void look_for_a_stop() {
    if (supervisors_ && supervisors_->is_stopped()) give_way(/*is_stopped=*/true);
  }

  void saw(const NodeState& before, const NodeState& after) {
    if (serial_ && after.status.serial > *serial_) give_way(after.status.stopped);
    // Until the start is fixed, an obstacle ends the run instead.
    if (start_ && is_tower_newly_hindered(before, after, run_.settings().id)) {
      options_.announce(fmt::format("{}: {}.", after.node.name(), after.status.obstacle));
    }
    if (!writer_) return;
    if (before.reachable != after.reachable || before.start != after.start) {
      events_.changed(before, after, run_time());
      writer_->save_soon();
    }
    if (after.status.run == run_.settings().id &&
        events_.stood_still(after.node.name(), after.status.standstills)) {
      writer_->save_soon();
    }
  }

  RunLog log() const {
    RunLog log = events_.log();
    log.kernel = kernel_name();
    log.was_cut_short = is_cut_short();
    return log;
  }

  RunDirectory& run_;
  const Scenario& scenario_;
  const SegmentTimes times_ = scenario_.times();
  const ClusterDirectory& cluster_;
  const RehearsalOptions& options_;
  const Layout layout_ = taking_part(cluster_.layout(), run_.settings());
  const std::uint32_t spare_hosts_ = options_.spare_hosts - run_.settings().left_out.size();
  Loop loop_;
  const StopRequest stop_{loop_};
  const Subscription disk_checks_ = loop_.every(kDiskCheckPeriod, [this] { refuse_full_disk(); });
  const Subscription stop_checks_ = loop_.every(kBeat, [this] { look_for_a_stop(); });
  Network network_;
  // Links are dialled in this order, so a node that is ready has had its turn for the others.
  const std::unique_ptr<SupervisorLinks> supervisors_;
  Timekeeper timekeeper_{loop_, network_, layout_, run_.settings().id};
  // This process then supervises the hosts, so none of them can be gone.
  std::unique_ptr<RollLinks> local_hosts_;
  StatusMonitor monitor_;
  StoreClient store_{cluster_.layout(), cluster_.keys_of(kOperator)};
  EventLog events_;
  std::optional<Drill> drill_;  // Once the start is fixed.
  Copy copy_;
  std::optional<std::uint64_t> serial_;  // Once the store has the run.
  bool looks_for_others_ = false;        // Until the towers may hold this run itself.
  bool replaced_ = false;
  bool stopped_ = false;  // What replaced it is blank.
  std::optional<Instant> start_;
  std::optional<StateWriter> writer_;  // While on air.
};

}  // namespace

Instant rehearse_on_this_machine(RunDirectory& run, const Layout& layout,
                                 const RehearsalOptions& options) {
  const auto cluster = ClusterDirectory::create(run.path() / "cluster", layout);
  // The directory is for sharing, and these keys are of no more use.
  const Path keys = cluster.keys_of(kOperator).private_key.parent_path().parent_path();
  const Subscription on_exit(nullptr, [&](void* /*nothing*/) { remove_if_still_own(run, keys); });
  Rehearsal rehearsal(run, cluster, options, /*supervised=*/false);
  RunLog log;
  {
    LocalNodes nodes(rehearsal.loop(), cluster, run, options.cpu_split);
    rehearsal.publish_settings();
    rehearsal.await_nodes();
    nodes.tolerate_failures();
    const std::vector<Fault>& faults = run.settings().scenario.faults;
    FaultRecorder recorder(
        rehearsal.loop(), rehearsal.network(), cluster.layout(),
        [&](const FaultRecord& record) { rehearsal.hear(faults[record.index].node, record); });
    const auto strike = [&](const std::string& /*node*/, Duration now,
                            const std::optional<Strike>& order) {
      if (!order) return true;
      nodes.strike(faults[order->index]);
      recorder.struck(run.settings().id, {now, order->index},
                      std::min(order->length, order->to_last_block),
                      std::min(order->length, order->to_last_deadline));
      return true;
    };
    // Within one machine, towers can send the whole of the feed's lead at once.
    log = rehearsal.broadcast(time_to_synchronise(run), strike,
                              [&] { return rehearsal.all_ready(); });
  }
  log.cpu_seconds = to_seconds(family_cpu_time());
  run.write_log(log);
  return rehearsal.latest_end();
}

Instant rehearse_on_cluster(RunDirectory& run, const ClusterDirectory& cluster,
                            const RehearsalOptions& options) {
  Rehearsal rehearsal(run, cluster, options, /*supervised=*/true);
  run.begin_copy();  // On air, a slow disk must not hold up the loop.
  rehearsal.take_the_air();
  rehearsal.supervisors().follow(run.settings().id, std::bind_front(&Rehearsal::hear, &rehearsal));
  const auto strike = std::bind_front(&SupervisorLinks::send, &rehearsal.supervisors());
  const Duration countdown = std::max<Duration>(kLead + 2 * kBeat, time_to_synchronise(run));
  run.write_log(rehearsal.broadcast(countdown, strike, Collection::cannot_tell));
  declare_collected(run, rehearsal.copy(), cluster, options.announce);
  return rehearsal.latest_end();
}

void check_fault_targets(const Scenario& scenario, const Layout& layout) {
  for (const Fault& fault : scenario.faults) {
    if (layout.find(fault.node) != nullptr) continue;
    throw BadInput(fmt::format("the fault at {:g} s strikes {}, and this run has no such node",
                               fault.at_s, fault.node));
  }
}

}  // namespace layercast::inline control
