#include <fmt/core.h>

#include "cli/command.h"
#include "cli/progress_line.h"
#include "cli/verdict.h"
#include "cluster/control/run/collection.h"
#include "results/verdict/verdict.h"

namespace layercast::inline cli {
namespace {

std::uint32_t host_called(const std::string& name, std::uint32_t hosts) {
  for (std::uint32_t host = 0; host < hosts; ++host) {
    if (name == host_name(host)) return host;
  }
  throw BadInput(fmt::format("--write-off {}: this run's hosts are {} to {}", name, host_name(0),
                             host_name(hosts - 1)));
}

class ReportCommand : public Command {
 public:
  void declare(Options& options) override {
    options.required("DIR", directory_, "The --out of a simulate or a run");
    options.optional("--write-off", write_offs_,
                     "From now on, count this host's unreported outcomes as not reached");
    options.optional("--cluster", cluster_, "First fetch late reports from this running cluster");
    options.optional("--wait", wait_seconds_, "Seconds to wait for those reports; 30");
    options.flag("--json", json_, "Print the verdict as one JSON object");
  }

  ExitStatus run() override {
    RunDirectory run = RunDirectory::open(directory_);
    std::set<std::uint32_t> hosts;
    for (const std::string& name : write_offs_) {
      hosts.insert(host_called(name, run.settings().hosts));
    }
    if (cluster_) collect(run);
    if (!hosts.empty()) run.write_off(hosts);
    return present_verdict(run, json_);
  }

 private:
  void collect(RunDirectory& run) const {
    if (run.settings().simulated) throw BadInput("--cluster: a simulation has no cluster");
    collect_late_reports(run, ClusterDirectory::open(*cluster_),
                         std::chrono::seconds(wait_seconds_), progress_line());
  }

  Path directory_;
  std::vector<std::string> write_offs_;
  std::optional<Path> cluster_;
  std::uint32_t wait_seconds_ = 30;
  bool json_ = false;
};

const Registration<ReportCommand> kReport("report",
                                          "Give a stored run's verdict again, and write its page");

}  // namespace
}  // namespace layercast::inline cli
