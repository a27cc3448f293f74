#include <fmt/core.h>

#include "cli/command.h"
#include "cli/verdict.h"
#include "results/verdict.h"

namespace layercast {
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
    options.flag("--json", json_, "Print the verdict as one JSON object");
  }

  ExitStatus run() override {
    RunDirectory run = RunDirectory::open(directory_);
    std::set<std::uint32_t> hosts;
    for (const std::string& name : write_offs_) {
      hosts.insert(host_called(name, run.settings().hosts));
    }
    if (!hosts.empty()) run.write_off(hosts);
    return present_verdict(run, json_);
  }

 private:
  Path directory_;
  std::vector<std::string> write_offs_;
  bool json_ = false;
};

const Registration<ReportCommand> kReport("report",
                                          "Give a stored run's verdict again, and write its page");

}  // namespace
}  // namespace layercast
