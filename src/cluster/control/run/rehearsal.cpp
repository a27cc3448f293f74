#include "cluster/control/run/rehearsal.h"

#include <fmt/core.h>

#include <algorithm>

#include "cluster/control/run/air_watch.h"
#include "cluster/control/run/collection.h"
#include "cluster/control/run/event_log.h"
#include "cluster/control/run/log_copy.h"
#include "cluster/control/run/state_writer.h"
#include "cluster/control/supervisor/local_nodes.h"
#include "cluster/control/supervisor/supervisor.h"
#include "cluster/feed/timing.h"
#include "cluster/host/pause_watch.h"
#include "core/field/kernel.h"
#include "os/machine.h"

namespace layercast::inline control {
namespace {

using namespace std::chrono_literals;

constexpr Duration kDiskCheckPeriod = 100ms;
constexpr std::uint64_t kLeastFreeBytes = 1 << 20;

// Before segment 0, every node must learn the run time. The towers then need half the lead, or they
// would not vouch for their first slots.
Duration time_to_synchronise(const RunDirectory& run) {
  return kLead / 2 + kSilence + run.settings().hosts * 4ms;
}

class Rehearsal {
 public:
  // Whether the fault struck.
  using Strike = std::function<bool(const Fault& fault)>;

  Rehearsal(RunDirectory& run, ClusterSession& session) : run_(run), session_(session) {
    session_.tell_changes(std::bind_front(&Rehearsal::saw, this));
  }
  ~Rehearsal() { session_.tell_changes({}); }

  RunLog log() const {
    RunLog log = events_.log();
    log.kernel = kernel_name();
    return log;
  }

  // Once the broadcast is over.
  const Copy& copy() const { return copy_; }

  RunLog broadcast(Duration countdown, const Strike& strike, const Collection::AllWell& all_well) {
    start_ = BootClock::now() + countdown;
    session_.start_at(*start_);
    Collection collection(loop_, session_.network(), session_.cluster(), run_);
    const std::vector<Subscription> faults = schedule_faults(strike);

    run_to(0s);
    writer_.emplace(loop_, run_, [this] { return StateWriter::State{session_.nodes(), log()}; });
    writer_->save_now();
    options_.announce("On air.");
    AirWatch air(run_.settings());
    PauseWatch pauses(scenario_);
    const Subscription looks = loop_.every(kBeat, [&] {
      if (const auto pause = pauses.take_pause()) note_stall(*pause);
      for (const std::string& news : air.look(session_.nodes(), run_time())) {
        options_.announce(news);
      }
    });
    for (std::uint32_t segment = 0; segment < scenario_.segments && !stop_.made(); ++segment) {
      options_.progress("Segments on air", segment, scenario_.segments);
      run_to(times_.frame_start(segment + 1));
    }
    options_.progress("Segments on air", scenario_.segments, scenario_.segments);
    run_to(times_.block_end(scenario_.segments - 1));
    const Instant due = *start_ + times_.deadline(scenario_.segments - 1);
    copy_ = collection.finish(due, options_.patience, stop_, options_.progress, all_well);
    writer_->save_now();
    writer_.reset();
    return log();
  }

 private:
  Duration run_time() const { return BootClock::now() - *start_; }

  void run_to(Duration time) {
    loop_.run_until([this] { return stop_.made(); }, time - run_time());
  }

  // Nodes sit out a full disk, and the verdict would blame the cell for what that costs.
  void refuse_full_disk() const {
    if (free_disk_space(run_.path()) >= kLeastFreeBytes) return;
    throw MachineFailure(fmt::format("the disk that holds {} is full", run_.path().string()));
  }

  std::vector<Subscription> schedule_faults(const Strike& strike) {
    std::vector<Subscription> timers;
    for (const Fault& fault : scenario_.faults) {
      timers.push_back(loop_.after(from_seconds(fault.at_s) - run_time(), [this, &strike, &fault] {
        const bool struck = strike(fault);
        options_.announce(
            fmt::format("At {:g} s: {} {}{}.", fault.at_s, name_of(fault.kind), fault.node,
                        struck ? "" : " did not happen: no supervisor answers there"));
        if (!struck) return;
        events_.struck(fault, run_time());
        if (writer_) writer_->save_soon();
      }));
    }
    return timers;
  }

  void saw(const NodeState& before, const NodeState& after) {
    // Until the start is fixed, an obstacle ends the run instead.
    if (start_ && is_tower_newly_hindered(before, after, run_.settings().id)) {
      options_.announce(fmt::format("{}: {}.", after.node.name(), after.status.obstacle));
    }
    if (!writer_ || (before.reachable == after.reachable && before.start == after.start)) return;
    events_.changed(before, after, run_time());
    writer_->save_soon();
  }

  void note_stall(PauseWatch::Pause pause) {
    events_.stalled(pause.from - *start_, pause.to - *start_);
    if (writer_) writer_->save_soon();
    const NodeEvent& stall = events_.log().events.back();
    options_.announce(
        fmt::format("At {:.1f} s: this command, or its whole machine, stood still for {:.2f} s.",
                    stall.at_s, stall.for_s));
  }

  RunDirectory& run_;
  ClusterSession& session_;
  const Scenario& scenario_ = run_.settings().scenario;
  const SegmentTimes times_ = scenario_.times();
  const RehearsalOptions& options_ = session_.options();
  Loop& loop_ = session_.loop();
  const StopRequest& stop_ = session_.stop();
  const Subscription disk_checks_ = loop_.every(kDiskCheckPeriod, [this] { refuse_full_disk(); });
  EventLog events_;
  Copy copy_;
  std::optional<Instant> start_;
  std::optional<StateWriter> writer_;  // While on air.
};

}  // namespace

void rehearse_on_this_machine(RunDirectory& run, const Layout& layout,
                              const RehearsalOptions& options) {
  const auto cluster = ClusterDirectory::create(run.path() / "cluster", layout);
  ClusterSession session(cluster, options, 0);
  Rehearsal rehearsal(run, session);
  RunLog log;
  {
    LocalNodes nodes(session.loop(), cluster, run);
    session.prepare(run.settings());
    nodes.tolerate_failures();
    const auto strike = [&](const Fault& fault) {
      nodes.strike(fault);
      return true;
    };
    // Within one machine, towers can send the whole of the feed's lead at once.
    log =
        rehearsal.broadcast(time_to_synchronise(run), strike, [&] { return session.all_ready(); });
  }
  log.cpu_seconds = to_seconds(family_cpu_time());
  run.write_log(log);
}

void rehearse_on_cluster(RunDirectory& run, ClusterSession& session) {
  const ClusterDirectory& cluster = session.cluster();
  Rehearsal rehearsal(run, session);
  SupervisorLinks supervisors(session.network(), cluster.layout(), run.settings().scenario.faults);
  const auto strike = [&](const Fault& fault) { return supervisors.strike(fault); };
  const Duration countdown = std::max<Duration>(kLead + 2 * kBeat, time_to_synchronise(run));
  LogCopier copier(session.loop(), cluster, run.settings().id, [&] { return rehearsal.log(); });
  run.write_log(rehearsal.broadcast(countdown, strike, Collection::cannot_tell));
  copier.finish();
  declare_collected(run, rehearsal.copy(), cluster, session.options().announce);
}

void check_fault_targets(const Scenario& scenario, const Layout& layout) {
  for (const Fault& fault : scenario.faults) {
    if (layout.find(fault.node) != nullptr) continue;
    throw BadInput(fmt::format("the fault at {:g} s strikes {}, and this run has no such node",
                               fault.at_s, fault.node));
  }
}

}  // namespace layercast::inline control
