#include <fmt/chrono.h>
#include <fmt/core.h>

#include <algorithm>

#include "cli/command.h"
#include "cli/progress_line.h"
#include "cli/table.h"
#include "cli/verdict.h"
#include "cluster/control/registry/running_cluster.h"
#include "cluster/control/run/collection.h"
#include "cluster/control/run/kept_runs.h"
#include "cluster/control/run/listing.h"
#include "cluster/control/run/replanning.h"
#include "cluster/store/serial.h"
#include "core/scenario/load.h"
#include "results/export/json.h"
#include "results/verdict/verdict.h"

namespace layercast::inline cli {
namespace {

constexpr std::uint32_t kUsualWaitSeconds = 30;
// For the reports that are still on their way.
constexpr Duration kShortWait = std::chrono::seconds(5);

std::uint32_t host_called(const std::string& name, std::uint32_t hosts) {
  for (std::uint32_t host = 0; host < hosts; ++host) {
    if (name == host_name(host)) return host;
  }
  throw BadInput(fmt::format("--write-off {}: this run's hosts are {} to {}", name, host_name(0),
                             host_name(hosts - 1)));
}

// Commands print an id in hexadecimal, and run.json has it in decimal.
bool names_run(const std::string& name, RunId id) {
  return name == fmt::format("{:016x}", id) || name == std::to_string(id);
}

// What the store shows of a run.
struct Fate {
  bool was_cut_short = false;  // So early that its last segment has no plan.
  bool plans_dropped = false;
};

Fate fate_of(const RunSettings& settings, const ClusterDirectory& cluster,
             Duration round_trip = {}) {
  StoreClient store(cluster.layout(), cluster.keys_of(kOperator));
  store.set_round_trip(round_trip);
  try {
    const std::vector<KeptRun> runs = store.runs(kShortWait);
    const auto run = std::ranges::find(runs, settings.id, &KeptRun::id);
    if (run == runs.end() || runs.back().id == settings.id) return {};
    const Range last = Range::only(settings.scenario.segments - 1);
    return {.was_cut_short =
                !run->plans_dropped && store.plans(settings.id, last, kShortWait).plans.empty(),
            .plans_dropped = run->plans_dropped};
  } catch (const StoreUnreachable&) {
    return {};
  }
}

class ReportCommand : public Command {
 public:
  void declare(Options& options) override {
    options.optional("DIR", directory_,
                     "The --out of a simulate or a run. With --cluster, it may be a new directory");
    options.optional("--write-off", write_offs_,
                     "From now on, count this host's unreported outcomes as not reached");
    options.optional("--set", settings_,
                     "Try another player, such as player.hold_s=10; may be repeated");
    options.optional("--cluster", cluster_, "First fetch what DIR lacks from this running cluster");
    options.optional("--run", run_, "The cluster's run to fetch into a new DIR; the latest");
    options.flag("--list", list_, "Only list the cluster's runs");
    options.optional("--wait", wait_seconds_, "Seconds to wait for the cluster's reports; 30");
    options.flag("--json", json_, "Print the verdict, or the list, as one JSON object");
  }

  ExitStatus run() override {
    if ((run_ || list_) && !cluster_) throw BadInput("--run and --list need --cluster");
    if (list_) return list(RunningCluster(*cluster_));
    if (!directory_) throw BadInput("DIR is required");

    RunDirectory run = cluster_ && !RunDirectory::holds_run(*directory_)
                           ? begin_copy(RunningCluster(*cluster_))
                           : RunDirectory::open(*directory_);
    if (run_ && !names_run(*run_, run.settings().id)) {
      throw BadInput(fmt::format("--run {}: {} holds the run {:016x}; name a new directory", *run_,
                                 directory_->string(), run.settings().id));
    }
    std::set<std::uint32_t> hosts;
    for (const std::string& name : write_offs_) {
      hosts.insert(host_called(name, run.settings().hosts));
    }
    const VideoPlayer player = changed_player(run.settings().scenario, settings_);
    if (cluster_) {
      collect(run, hosts);
    } else if (!hosts.empty()) {
      run.write_off(hosts);
    }
    run.try_player(player);
    return present_verdict(run, json_);
  }

 private:
  Duration patience() const {
    return std::chrono::seconds(std::max(wait_seconds_.value_or(kUsualWaitSeconds), 1U));
  }

  // Most of what the hosts of a run that was cut short owe will never come.
  Wait wait_for(const RunDirectory& run, const ClusterDirectory& cluster) const {
    if (wait_seconds_) return {std::chrono::seconds(*wait_seconds_)};
    const auto shorten = [] {
      announce("The run left the air before its end, so nobody will report the rest.");
      return kShortWait;
    };
    return fate_of(run.settings(), cluster).was_cut_short ? Wait{shorten()}
                                                          : Wait{patience(), shorten};
  }

  ExitStatus list(const ClusterDirectory& cluster) const {
    Listing listing(cluster, patience());
    nlohmann::ordered_json runs = nlohmann::ordered_json::array();
    std::vector<Row> rows{{"Run", "Started", "Name", "Collected", "Segments", "Plans", "Phones"}};
    for (const KeptRun& run : listing.runs()) {
      const std::optional<RunSettings> settings = listing.settings_of(run);
      if (!settings) continue;
      const Scenario& scenario = settings->scenario;
      const std::string id = fmt::format("{:016x}", run.id);
      const std::string started = fmt::format("{:%FT%TZ}", fmt::gmtime(time_of(run.serial)));
      runs.push_back({{"id", id},
                      {"started", started},
                      {"name", scenario.name},
                      {"collected", run.collected},
                      {"segments", scenario.segments},
                      {"plans", run.plans},
                      {"phones", scenario.phones()}});
      rows.push_back({id, started, scenario.name, run.collected ? "yes" : "no",
                      std::to_string(scenario.segments), std::to_string(run.plans),
                      std::to_string(scenario.phones())});
    }
    if (json_) {
      fmt::print("{}\n", json_text({{"runs", runs}}));
    } else {
      print_table(rows, 4);
    }
    return ExitStatus::kSuccess;
  }

  RunDirectory begin_copy(const ClusterDirectory& cluster) const {
    Listing listing(cluster, patience());
    std::vector<KeptRun> runs = listing.runs();
    if (run_) {
      std::erase_if(runs, [this](const KeptRun& run) { return !names_run(*run_, run.id); });
    }
    const std::optional<RunSettings> settings =
        runs.empty() ? std::nullopt : listing.settings_of(runs.back());
    if (!settings) {
      throw BadInput(run_ ? fmt::format("the cluster holds no run {}; --list shows its runs", *run_)
                          : directory_->string() + " holds no run, and nor does the cluster");
    }
    announce(fmt::format("Fetching run {:016x} into {}.", settings->id, directory_->string()));
    if (has_expired(runs.back())) {
      announce("The collectors have erased its reports, since another directory has had them all.");
    } else if (runs.back().plans_dropped) {
      announce("The store has dropped its plans to make room, since another directory has them.");
    } else if (listing.is_lost_by_the_store(runs.back())) {
      announce("The store has lost this run, so plans may be lacking.");
    }
    return RunDirectory::create(*directory_, *settings);
  }

  void collect(RunDirectory& run, const std::set<std::uint32_t>& write_offs) const {
    if (run.settings().simulated) throw BadInput("--cluster: a simulation has no cluster");
    const RunningCluster cluster(*cluster_);
    const Copy copy = fetch(run, cluster, wait_for(run, cluster), progress_line());
    if (copy.offered) run.upgrade();
    if (copy.offered && copy.plans < run.settings().scenario.segments &&
        fate_of(run.settings(), cluster, copy.round_trip).plans_dropped) {
      plan_again(run, progress_line());
    }
    if (!write_offs.empty()) run.write_off(write_offs);
    declare_collected(run, copy, cluster, announce);
  }

  std::optional<Path> directory_;
  std::vector<std::string> write_offs_;
  std::vector<std::string> settings_;
  std::optional<Path> cluster_;
  std::optional<std::string> run_;
  bool list_ = false;
  std::optional<std::uint32_t> wait_seconds_;
  bool json_ = false;
};

const Registration<ReportCommand> kReport("report",
                                          "Give a stored run's verdict again, and write its page");

}  // namespace
}  // namespace layercast::inline cli
