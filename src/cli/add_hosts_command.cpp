#include <fmt/core.h>

#include "cli/command.h"
#include "cluster/layout/layout.h"

namespace layercast::inline cli {
namespace {

class AddHostsCommand : public Command {
  void declare(Options& options) override {
    options.required("CLUSTER", cluster_, "The directory that init wrote");
    options.required("--count", count_, "How many hosts to add");
  }

  ExitStatus run() override {
    const std::vector<Node> added = ClusterDirectory::add_hosts(cluster_, count_);
    const std::string last = added.size() > 1 ? " to " + added.back().name() : "";
    fmt::print(
        "Added {}{} to {}.\n"
        "Each needs the new cluster.toml, authority.pem and its own folder in keys/.\n"
        "Whoever runs rehearsals needs the new cluster.toml too. The other nodes need nothing.\n",
        added.front().name(), last, cluster_.string());
    return ExitStatus::kSuccess;
  }

  Path cluster_;
  std::uint32_t count_ = 0;
};

const Registration<AddHostsCommand> kAddHosts("add-hosts", "Make the keys of more hosts");

}  // namespace
}  // namespace layercast::inline cli
