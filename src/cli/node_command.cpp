#include <optional>

#include "cli/command.h"
#include "cluster/control/supervisor/supervisor.h"
#include "core/base/error.h"
#include "core/base/parallel.h"
#include "os/fatal_signals.h"

namespace layercast::inline cli {
namespace {

class NodeCommand : public Command {
  void declare(Options& options) override {
    options.required("CLUSTER", request_.cluster, "The directory that init wrote");
    options.required("NAME", request_.name, "The node to start, such as tower-1 or host-7");
    options.required("--data", request_.data_directory, "The node's own data directory");
    options.optional("--address", request_.address,
                     "Where the others reach it, if they cannot tell");
    options.optional("--port", request_.port,
                     "Its first port, in place of the one in cluster.toml");
    options.flag("--once", once_, "Be the node itself, with no supervisor to restart it");
    options.flag("--assume-independent", request_.tower.assume_independent,
                 "For a tower: propose plans as if there were no bursts");
  }

  ExitStatus run() override {
    FailedStarts failed_starts = note_try();
    try {
      return start(failed_starts);
    } catch (const BadInput&) {
      throw;  // The directory may be another node's.
    } catch (const std::exception&) {
      if (!is_host(request_)) throw;
      if (!once_) show_failed_supervisor(request_);
      failed_starts.note_failure(BootClock::now());
      if (!failed_starts.leave_word()) tell_towers_of_failed_start(request_);
      throw;
    }
  }

  // Its watch must be over before the companion is made.
  FailedStarts note_try() const {
    const HoldupWatch watch(request_);
    FailedStarts failed_starts(request_.data_directory);
    failed_starts.note_try(BootClock::now());
    return failed_starts;
  }

  ExitStatus start(const FailedStarts& failed_starts) {
    if (!once_) return supervise_node(request_);
    const Descriptor companion = accompany_if_needed(request_);
    HoldupWatch watch(request_);
    std::optional<OnFatalSignal> crash;
    if (is_host(request_)) crash.emplace(failed_starts.last_words());
    use_threads(1);  // A tower that plans must leave the other cores to the phones.
    run_node(request_, failed_starts, watch);
    return ExitStatus::kSuccess;
  }

  NodeRequest request_;
  // Spares the supervisor's process, except for a host; that gain was not measured. It is off,
  // because nothing then restarts the node or strikes its faults. Turn it on under a service
  // manager that restarts it. See journal/bugs/R14-*.md.
  bool once_ = false;
};

const Registration<NodeCommand> kNode("node", "Start one node of a cluster");

}  // namespace
}  // namespace layercast::inline cli
