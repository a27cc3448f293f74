#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "cli/command.h"
#include "cluster/layout/placement.h"
#include "core/base/files.h"

namespace layercast::inline cli {
namespace {

class InitCommand : public Command {
 public:
  void declare(Options& options) override {
    options.required("DIR", directory_, "Where to write the layout and the keys");
    options.required("--stores", stores_, "The addresses of the 3 stores, as A,B,C");
    options.required("--towers", towers_, "The addresses of the 2 towers, as A,B");
    options.required("--collectors", collectors_, "The addresses of the 3 collectors, as A,B,C");
    options.optional("--hosts", hosts_, "The addresses of the hosts, as A,B,...");
    options.optional("--hosts-file", hosts_file_, "Instead of --hosts: a file with one a line");
    options.optional("--host-count", host_count_,
                     "Instead of --hosts: a pool of so many, which say where they are");
    options.optional("--port", port_,
                     fmt::format("The first port at each address, where each node takes the next "
                                 "{} (default {})",
                                 kPortsPerNode, kDefaultPort));
  }

  ExitStatus run() override {
    const Layout layout = place_nodes({{RoleKind::kStore, split_addresses(stores_)},
                                       {RoleKind::kTower, split_addresses(towers_)},
                                       {RoleKind::kHost, host_list()},
                                       {RoleKind::kCollector, split_addresses(collectors_)}},
                                      port_);
    // One sync for all the keys, which were written without any.
    sync_file_system(ClusterDirectory::create(directory_, layout).path());
    fmt::print(
        "Wrote a cluster of {} nodes to {}.\n"
        "Each machine needs cluster.toml, authority.pem and the folders in keys/ of its own "
        "nodes.\n"
        "Start each node with `layercast node`, then rehearse with `layercast run --cluster`.\n",
        layout.nodes.size(), directory_.string());
    return ExitStatus::kSuccess;
  }

 private:
  std::vector<std::string> host_list() const {
    if (std::ranges::count(std::array{!hosts_, !hosts_file_, !host_count_}, false) != 1) {
      throw BadInput("give either --hosts or --hosts-file, or --host-count for a pool");
    }
    if (host_count_ > kMaxHosts)
      throw BadInput(fmt::format("--host-count is at most {}", kMaxHosts));
    if (host_count_) return std::vector<std::string>(*host_count_);
    return hosts_ ? split_addresses(*hosts_) : read_addresses(*hosts_file_);
  }

  Path directory_;
  std::string stores_;
  std::string towers_;
  std::string collectors_;
  std::optional<std::string> hosts_;
  std::optional<Path> hosts_file_;
  std::optional<std::uint32_t> host_count_;
  std::uint32_t port_ = kDefaultPort;
};

const Registration<InitCommand> registration("init", "Write the layout and keys of a cluster");

}  // namespace
}  // namespace layercast::inline cli
