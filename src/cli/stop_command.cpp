#include <fmt/core.h>

#include <algorithm>

#include "cli/command.h"
#include "cluster/control/registry/running_cluster.h"
#include "cluster/control/run/stop.h"
#include "os/machine.h"
#include "results/export/json.h"

namespace layercast::inline cli {
namespace {

class StopCommand : public Command {
  void declare(Options& options) override {
    options.required("CLUSTER", cluster_, "The directory that init wrote");
    options.optional("--wait", wait_seconds_, "Seconds to wait for the store and the towers; 30");
    options.flag("--json", json_, "Print the run that was stopped as JSON");
  }

  ExitStatus run() override {
    const RunningCluster cluster(cluster_);
    allow_links_to(cluster.layout().nodes.size());
    const std::optional<RunId> stopped =
        stop_run(cluster, std::chrono::seconds(std::max(wait_seconds_, 1U)));
    const std::string id = fmt::format("{:016x}", stopped.value_or(0));
    if (json_) {
      using Json = nlohmann::ordered_json;
      fmt::print("{}\n", json_text({{"stopped", stopped ? Json(id) : Json()}}));
    } else if (stopped) {
      fmt::print("Run {} is off the air. `layercast report DIR --cluster {}` fetches it.\n", id,
                 cluster_.string());
    } else {
      fmt::print("No tower within reach had a run on air.\n");
    }
    return ExitStatus::kSuccess;
  }

  Path cluster_;
  std::uint32_t wait_seconds_ = 30;
  bool json_ = false;
};

const Registration<StopCommand> kStop("stop", "Take a cluster's run off the air");

}  // namespace
}  // namespace layercast::inline cli
