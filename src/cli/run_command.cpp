#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <cerrno>

#include "cli/command.h"
#include "cli/progress_line.h"
#include "cli/refusal.h"
#include "cli/scenario_options.h"
#include "cli/verdict.h"
#include "cluster/control/run/kept_runs.h"
#include "cluster/control/run/rehearsal.h"
#include "cluster/layout/loopback.h"
#include "cluster/sizing/sizing.h"
#include "core/field/kernel.h"
#include "core/scenario/wording.h"
#include "os/programs.h"
#include "os/random_id.h"
#include "web/live_view.h"

namespace layercast::inline cli {
namespace {

constexpr double kLongestWaitSeconds = 86400;
// So a run starts without up to a tenth of its hosts.
constexpr std::uint32_t kHostsForEachSpare = 10;

// Two significant digits, rounded down.
std::uint32_t round_number(std::uint32_t count) {
  return count < 100 ? count : 10 * round_number(count / 10);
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
                     "Receiver processes on each host; by its cores");
    options.flag("--force", force_, "Run although the machines cannot carry the load");
    options.flag("--fit", fit_, "Rehearse only as many phones as the machines can carry");
    options.optional("--wait", wait_seconds_,
                     "Seconds to wait for the nodes before air time, and for reports after it; 90");
    options.flag("--json", json_, "Print the verdict as JSON");
  }

  ExitStatus run() override {
    check_options();
    kernel_name();  // A kernel that cannot be had is told before any node starts.
    RunDirectory::refuse_if_taken(out_);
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
  }

  ExitStatus run_here(const Scenario& scenario) {
    const Planner planner(scenario);
    if (refuse_small_budget(planner, json_)) return ExitStatus::kBudgetTooSmall;

    const Sizing sizing = size_for(this_machine(), planner, choice_);
    if (!accepts(scenario, sizing)) return run_here(smaller(scenario, sizing, "this machine"));
    if (!force_) check_disk(scenario, out_, /*is_local=*/true);
    find_program("etcd");  // Its absence is told before anything is written.
    allow_links_to(kStores + kTowers + kCollectors + sizing.hosts);
    const LoopbackLayout ports(sizing.hosts);
    RunSettings settings = settings_for(planner, ports.layout());
    settings.receivers_per_host =
        std::min(sizing.receivers_per_host, settings.assignment().seats(0));
    RunDirectory run = begin(settings);
    return show(run, [&] { rehearse_on_this_machine(run, ports.layout(), rehearsal_options()); });
  }

  ExitStatus run_on_cluster(const Scenario& scenario) {
    const ClusterDirectory cluster = ClusterDirectory::open(*cluster_);
    allow_links_to(2 * cluster.layout().nodes.size());  // For their status, and for the time.
    refuse_crowded_store(cluster);
    const Planner planner(scenario);
    if (refuse_small_budget(planner, json_)) return ExitStatus::kBudgetTooSmall;
    RunSettings settings = settings_for(planner, cluster.layout());
    const Duration planning = measure_planning_cost(planner);

    std::optional<ClusterSession> session;
    session.emplace(cluster, rehearsal_options(), settings.hosts / kHostsForEachSpare);
    HostSpeeds speeds = session->time_hosts(planner, choice_.receivers_per_host);
    for (bool ready = false; !ready;) {
      const auto [hands, sizing] = deal_phones(settings.scenario, cluster.layout(), speeds,
                                               choice_.receivers_per_host, planning);
      if (!accepts(scenario, sizing)) {
        session.reset();
        return run_on_cluster(smaller(scenario, sizing, "this cluster"));
      }
      if (!force_) check_disk(scenario, out_, /*is_local=*/false);
      announce(fmt::format("The hosts can carry about {} phones.",
                           with_commas(round_number(sizing.phones_that_fit))));
      make_directory(out_);  // A run that cannot be kept must not take the air.
      settings.id = random_id();
      settings.receivers_per_host = sizing.receivers_per_host;
      settings.deal = std::make_shared<const Deal>(hands);
      const std::vector<std::uint32_t> lost = session->prepare(settings);
      for (const std::uint32_t host : lost) speeds[host].reset();
      ready = lost.empty();
    }
    RunDirectory run = begin(settings);
    announce(fmt::format("It is run {:016x} of this cluster.", settings.id));
    return show(run, [&] { rehearse_on_cluster(run, *session); });
  }

  bool accepts(const Scenario& scenario, const Sizing& sizing) const {
    return force_ || scenario.phones() <= sizing.phones_that_fit;
  }

  // The crowd that --fit rehearses. Without that option, it throws a refusal that names it.
  Scenario smaller(const Scenario& scenario, const Sizing& sizing, std::string_view where) {
    // With a margin, so that the advice still holds when the cost is measured again.
    const std::uint32_t phones = round_number(sizing.phones_that_fit * 0.75);
    if (phones < scenario.groups.size()) {
      throw MachineFailure(fmt::format("{} cannot carry the run: {}. Use {}, or --force", where,
                                       sizing.limit, sizing.remedy));
    }
    const std::string problem =
        fmt::format("{} cannot carry {} phones: {}", where, scenario.phones(), sizing.limit);
    if (!fit_)
      throw MachineFailure(fmt::format("{}. Use --phones {}, or --force", problem, phones));

    announce(fmt::format("Rehearsing {} phones, because {}.", phones, problem));
    ScenarioRequest request = scenario_.request();
    request.phones = phones;
    return load_scenario(request).scenario;
  }

  static RunSettings settings_for(const Planner& planner, const Layout& layout) {
    const Scenario& scenario = planner.scenario();  // With the spread settled.
    check_fault_targets(scenario, layout);
    check_store(planner);
    return {.id = random_id(),
            .scenario = scenario,
            .hosts = static_cast<std::uint32_t>(layout.with_role(RoleKind::kHost).size()),
            .planner_hint = planner.hint()};
  }

  RunDirectory begin(const RunSettings& settings) const {
    RunDirectory run = RunDirectory::create(out_, settings);
    const Scenario& scenario = settings.scenario;
    announce(fmt::format("Rehearsing {} for {}, on {} of {}{}.",
                         counted(scenario.segments, "segment"), counted(scenario.phones(), "phone"),
                         counted(settings.hosts - settings.assignment().left_out().size(), "host"),
                         settings.deal ? "up to " : "",
                         counted(settings.receivers_per_host, "receiver")));
    return run;
  }

  ExitStatus show(const RunDirectory& run, const std::function<void()>& rehearse) const {
    LiveView view(run.path());
    announce("Watch it at " + view.url());
    try {
      rehearse();
    } catch (const MachineFailure&) {
      refuse_full_disk(out_);
      throw;
    }
    forget_lost_terminal();
    return present_verdict(run, json_, &view);
  }

  RehearsalOptions rehearsal_options() const {
    return {
        .patience = from_seconds(wait_seconds_), .progress = progress_line(), .announce = announce};
  }

  ScenarioOptions scenario_;
  Path out_;
  std::optional<Path> cluster_;
  ProcessChoice choice_;
  bool force_ = false;
  bool fit_ = false;
  double wait_seconds_ = 90;
  bool json_ = false;
};

const Registration<RunCommand> kRun("run", "Rehearse in real time on a cluster of processes");

}  // namespace
}  // namespace layercast::inline cli
