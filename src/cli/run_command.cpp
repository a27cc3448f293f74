#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <set>
#include <utility>

#include "cli/command.h"
#include "cli/progress_line.h"
#include "cli/refusal.h"
#include "cli/scenario_options.h"
#include "cli/verdict.h"
#include "cluster/control/deal/dealer.h"
#include "cluster/control/deal/local_run.h"
#include "cluster/control/deal/muster.h"
#include "cluster/control/deal/space.h"
#include "cluster/control/registry/running_cluster.h"
#include "cluster/control/run/air_holder.h"
#include "cluster/control/run/kept_runs.h"
#include "cluster/control/run/rehearsal.h"
#include "cluster/control/run/state_writer.h"
#include "cluster/control/sizing/run_limits.h"
#include "cluster/control/status/readiness.h"
#include "cluster/layout/loopback.h"
#include "core/field/kernel.h"
#include "core/planner/run/best_packets.h"
#include "core/scenario/source.h"
#include "core/scenario/wording.h"
#include "os/programs.h"
#include "os/random_id.h"
#include "os/user.h"
#include "results/replay/on_air.h"
#include "results/verdict/words.h"
#include "web/live_view.h"

namespace layercast::inline cli {
namespace {

constexpr double kLongestWaitSeconds = 86400;

// Rounded down, so that its significant digits make a number below `limit`.
std::uint32_t round_number(std::uint32_t count, std::uint32_t limit) {
  return count < limit ? count : 10 * round_number(count / 10, limit);
}

// Printing to a terminal that has hung up fails, which would cost the run its page.
void forget_lost_terminal() {
  if (isatty(STDOUT_FILENO) != 0 || errno != EIO) return;
  const Descriptor nowhere(open("/dev/null", O_WRONLY | O_CLOEXEC));
  dup2(nowhere.get(), STDOUT_FILENO);
}

// Before anything is written. A store that is slow to answer is asked again when the run begins.
void refuse_crowded_store(const ClusterDirectory& cluster) {
  try {
    StoreClient store(cluster.layout(), cluster.keys_of(kOperator));
    refuse_if_crowded(store.runs(std::chrono::seconds(1)));
  } catch (const StoreUnreachable&) {
  }
}

class RunCommand : public Command {
  void declare(Options& options) override {
    scenario_.declare(options);
    options.required("--out", out_, "A new directory for the run");
    options.optional("--cluster", cluster_, "Rehearse on the running cluster that init wrote here");
    options.optional("--hosts", choice_.hosts, "Hosts on this machine");
    options.optional("--receivers-per-host", choice_.receivers_per_host,
                     "Receiver processes on each host; up to 40 on a cluster");
    options.optional("--min-hosts", min_hosts_,
                     "On a cluster, go ahead with this many hosts; nine tenths");
    options.choice("--stand-ins", choice_.stand_ins.when, std::array{"auto", "always", "never"},
                   "Whether hosts play the phones of one that is away or slow; auto, which is "
                   "between hosts that share no core");
    options.optional("--survive", choice_.stand_ins.survive,
                     "Leave stand-ins room for the loss of this share of the machines; a tenth, or "
                     "one machine");
    options.flag("--replace", replace_, "On a cluster, end the run that is on air");
    options.flag("--force", force_, "Run although the machine or cluster cannot carry the load");
    options.flag("--fit", fit_, "Rehearse only as many phones as the machine or cluster can carry");
    options.optional("--wait", wait_seconds_,
                     "Seconds to wait for the nodes before air time, and for reports after it; 90");
    options.flag("--json", json_, "Print the verdict as JSON");
  }

  ExitStatus run() override {
    std::signal(SIGPIPE, SIG_IGN);  // The run outlasts a reader of its log.
    check_options();
    kernel_name();  // A kernel that cannot be had is told before any node starts.
    RunDirectory::refuse_if_taken(out_);
    if (const Path nodes = out_ / kNodesFile; access(nodes.c_str(), F_OK) == 0) {
      throw BadInput(nodes.string() + " would be replaced; choose another --out");
    }
    const Scenario scenario = scenario_.load();
    if (!force_) check_pace(scenario);
    return cluster_ ? run_on_cluster(scenario) : run_here(scenario);
  }

  void check_options() const {
    if (choice_.hosts == 0 || choice_.receivers_per_host == 0) {
      throw BadInput("--hosts and --receivers-per-host must be at least 1");
    }
    if (choice_.hosts > kMaxHosts || choice_.receivers_per_host > kMaxReceiversPerHost) {
      throw BadInput(fmt::format("the limits are {} hosts, and {} receivers on each", kMaxHosts,
                                 kMaxReceiversPerHost));
    }
    if (!(wait_seconds_ > 0 && wait_seconds_ <= kLongestWaitSeconds)) {
      throw BadInput(fmt::format("--wait must be above 0 and at most {}", kLongestWaitSeconds));
    }
    if (cluster_ && choice_.hosts) {
      throw BadInput("--hosts is for a run on this machine, not with --cluster");
    }
    if (min_hosts_ && !cluster_) throw BadInput("--min-hosts needs --cluster");
    if (replace_ && !cluster_) throw BadInput("--replace needs --cluster");
    const auto& [when, survive] = choice_.stand_ins;
    if (survive && !(*survive >= 0 && *survive < 1)) {
      throw BadInput("--survive must be a share of at least 0 and below 1, such as 0.1");
    }
    if (survive > 0 && when == StandInUse::kNever) {
      throw BadInput("--survive needs stand-ins, so it does not go with --stand-ins never");
    }
    if (survive > 0 && when == StandInUse::kAuto && !cluster_) {
      throw BadInput("on one machine, --survive needs --stand-ins always");
    }
  }

  ExitStatus run_here(const Scenario& scenario, std::optional<Costs> costs = {}) {
    const Planner planner(scenario, planning_progress());
    if (refuse_small_budget(planner, scenario_.request(), json_))
      return ExitStatus::kBudgetTooSmall;

    if (!costs) costs = measure_here(planner, choice_);
    const Sizing sizing = size_for(this_machine(), planner.scenario(), *costs, choice_);
    if (sizing.phones_that_fit < scenario.phones() && !force_) {
      const Scenario smaller = smaller_crowd(scenario, sizing);
      return run_here(smaller,
                      smaller.packet_bytes == scenario.packet_bytes ? costs : std::nullopt);
    }
    if (!force_) check_disk(scenario, sizing.hosts, out_);
    find_program("etcd");  // Its absence is told before anything is written.
    allow_links_to(kStores + kCollectors + 2 * (kTowers + sizing.hosts));  // For status and time.
    const LoopbackLayout ports(sizing.hosts);
    const std::uint32_t receivers = sizing.receivers_per_host;
    RunDirectory run =
        begin(dealt(settings_for(planner, ports.layout(), receivers), sizing, receivers));
    RehearsalOptions options = rehearsal_options();
    options.cpu_split = sizing.cpu_split;
    return show(run, [&] { return rehearse_on_this_machine(run, ports.layout(), options); });
  }

  const char* carrier() const { return cluster_ ? "cluster" : "machine"; }

  [[noreturn]] void refuse(const Shortage& refusal) const {
    throw MachineFailure(fmt::format("this {} cannot carry the run: {}. Use {}, or --force",
                                     carrier(), refusal.limit, refusal.remedy));
  }

  // It refuses instead, unless the user asked for a crowd that fits.
  Scenario smaller_crowd(const Scenario& scenario, const Dealing& refusal) const {
    // Advice must also hold when all machines are timed again.
    const double share = fit_ ? refusal.sure_share : std::min(refusal.sure_share, kSureShare);
    const std::uint32_t phones =
        round_number(refusal.phones_that_fit * share, share == kSureShare ? 100 : 1000);
    if (phones < scenario.groups.size()) refuse(refusal);
    const std::string problem = fmt::format("this {} cannot carry {} phones: {}", carrier(),
                                            scenario.phones(), refusal.limit);
    if (!fit_)
      throw MachineFailure(fmt::format("{}. Use --phones {}, or --force", problem, phones));

    announce(fmt::format("Rehearsing {} phones, because {}.", phones, problem));
    ScenarioRequest request = scenario_.request();
    request.phones = phones;
    return load_with_best_packets(request).scenario;
  }

  // Only by starting its receivers does a host learn what they cost, and how many it could restart.
  ExitStatus run_on_cluster(const Scenario& scenario) {
    std::uint32_t receivers = choice_.receivers_per_host.value_or(kClusterReceiversPerHost);
    while (true) {
      try {
        if (const std::optional<ExitStatus> status = try_on_cluster(scenario, receivers))
          return *status;
      } catch (const HostCrowded&) {
        if (choice_.receivers_per_host) throw;
        receivers /= 2;
        announce(fmt::format("A host could not restart so many receivers in time. Trying {}.",
                             receivers));
      }
    }
  }

  // Returns nothing if it has lowered the default `receivers`, which must then be timed anew.
  std::optional<ExitStatus> try_on_cluster(const Scenario& scenario, std::uint32_t& receivers) {
    const RunningCluster cluster(*cluster_);
    const Layout& layout = cluster.layout();
    RehearsalOptions options = rehearsal_options();
    options.spare_hosts =
        layout.with_role(RoleKind::kHost).size() - hosts_needed(layout, min_hosts_);
    std::set<std::string> struck;
    for (const Fault& fault : scenario.faults) struck.insert(fault.node);
    // For status, time and faults, and for the time of each supervisor that is to strike.
    allow_links_to(3 * layout.nodes.size() + struck.size());
    refuse_crowded_store(cluster);
    std::optional<Planner> planner(std::in_place, scenario, planning_progress());
    if (refuse_small_budget(*planner, scenario_.request(), json_))
      return ExitStatus::kBudgetTooSmall;

    const Costs tower = measure_tower(*planner);
    RunSettings draft = settings_for(*planner, layout, receivers);
    const std::vector<MusteredNode> nodes =
        muster_nodes(cluster, draft, dearest_plans(*planner), tower, options);
    const std::size_t stored_plan = largest_stored_plan(*planner);
    std::vector<ClusterMachine> machines = machines_of(nodes);
    while (true) {
      if (!choice_.receivers_per_host && !force_) {
        const std::uint32_t best = best_receivers_per_host(draft.scenario, draft.hosts, receivers,
                                                           machines, choice_.stand_ins);
        if (std::exchange(receivers, best) != best) {
          announce(fmt::format("So many receivers would hold each other up. Trying {}.", best));
          return std::nullopt;
        }
      }
      const Dealing dealing =
          deal_phones(draft.scenario, draft.hosts, receivers, machines, choice_.stand_ins);
      if (dealing.phones_that_fit < draft.scenario.phones() && !force_) {
        planner.emplace(smaller_crowd(draft.scenario, dealing));
        if (refuse_small_budget(*planner, scenario_.request(), json_))
          return ExitStatus::kBudgetTooSmall;
        draft = settings_for(*planner, layout, receivers);
        continue;
      }
      RunSettings settings = dealt(draft, dealing, receivers);
      settings.owner = user_at_machine();
      if (const auto refusal = refuse_space(settings, stored_plan, nodes); refusal && !force_)
        refuse(*refusal);
      RunDirectory run = begin(settings);
      announce(fmt::format("It is run {:016x} of this cluster.", run.settings().id));
      try {
        return show(run, [&] { return rehearse_on_cluster(run, cluster, options); });
      } catch (const HostsLost& lost) {
        announce(fmt::format("Dealing the phones again, since {}.", lost.what()));
        give_up(run);
        options.given_up = given_up_;
        leave_out(lost.hosts, machines);
      } catch (const HostCrowded&) {
        give_up(run);
        throw;
      } catch (const AirTaken&) {
        give_up(run);
        throw;
      }
    }
  }

  void give_up(RunDirectory& run) {
    given_up_.insert(run.settings().id);
    run.discard();
  }

  static RunSettings settings_for(const Planner& planner, const Layout& layout,
                                  std::uint32_t receivers_per_host) {
    const Scenario& scenario = planner.scenario();  // With the spread settled.
    check_fault_targets(scenario, layout);
    check_store(planner);
    RunSettings settings{
        .id = random_id(),
        .scenario = with_video_pinned(scenario),
        .hosts = static_cast<std::uint32_t>(layout.with_role(RoleKind::kHost).size()),
        .planner_hint = planner.hint()};
    settings.receivers_per_host = std::min(receivers_per_host, settings.assignment().most_seats());
    check_settings(settings);
    return settings;
  }

  static RunSettings dealt(RunSettings settings, const Dealing& dealing,
                           std::uint32_t receivers_per_host) {
    settings.id = random_id();
    settings.deal = dealing.deal;
    settings.left_out = dealing.left_out;
    settings.sharing = dealing.sharing;
    settings.stand_ins = !dealing.rooms.empty();
    settings.machines = dealing.machines;
    settings.rooms = dealing.rooms;
    settings.scenario.extra_head_start = dealing.extra_head_start;
    settings.receivers_per_host = std::min(receivers_per_host, settings.assignment().most_seats());
    return settings;
  }

  RunDirectory begin(const RunSettings& settings) const {
    const Scenario& scenario = settings.scenario;
    RunDirectory run = RunDirectory::create(out_, settings);
    announce(fmt::format("Rehearsing {} for {}, on {} of {}.",
                         counted(scenario.segments, "segment"), counted(scenario.phones(), "phone"),
                         counted(settings.hosts - settings.left_out.size(), "host"),
                         counted(settings.receivers_per_host, "receiver")));
    if (!settings.left_out.empty())
      announce("Leaving out " + describe_hosts(settings.left_out) + ".");
    return run;
  }

  ExitStatus show(const RunDirectory& run, const std::function<Instant()>& rehearse) const {
    LiveView view(run.path());
    announce("Watch it at " + view.url());
    Instant latest_end;
    try {
      const OnAirReplays replays(run.path());
      latest_end = rehearse();
    } catch (const MachineFailure&) {
      refuse_full_disk(out_);
      throw;
    }
    forget_lost_terminal();
    return present_verdict(run, json_, &view, latest_end);
  }

  RehearsalOptions rehearsal_options() const {
    return {.patience = from_seconds(wait_seconds_),
            .progress = progress_line(),
            .announce = announce,
            .force = force_,
            .replace = replace_,
            .given_up = given_up_};
  }

  ScenarioOptions scenario_;
  Path out_;
  std::optional<Path> cluster_;
  ProcessChoice choice_{.stand_ins = {StandInUse::kAuto}};
  std::optional<std::uint32_t> min_hosts_;
  // Runs a load that sizing refuses, which gains up to the slack that sizing keeps. It is off,
  // because an overload is charged to the cell. Turn it on to find a machine's limit. See
  // journal/decisions/run-sizing.md and journal/decisions/falling-behind.md.
  bool force_ = false;
  // Gives a verdict on a machine that is too small. It is off, because that verdict is of fewer
  // phones than were asked for. Turn it on for a first look. journal/decisions/run-sizing.md has a
  // run of 12,000 such phones that missed nothing.
  bool fit_ = false;
  // Spares the wait for another run's end. It is off, because that run is then lost. Turn it on to
  // end a run of your own. See journal/bugs/Y16-a-second-run-ends-the-match.md.
  bool replace_ = false;
  std::set<RunId> given_up_;
  double wait_seconds_ = 90;
  bool json_ = false;
};

const Registration<RunCommand> kRun("run", "Rehearse in real time on a cluster of processes");

}  // namespace
}  // namespace layercast::inline cli
