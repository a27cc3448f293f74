#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "cluster/control/supervisor/node_process.h"
#include "core/scenario/scenario.h"
#include "os/process.h"

namespace layercast::inline control {

// A node as a child process, started again whenever it dies.
class SupervisedNode {
 public:
  // Told of each end that no fault caused. It may throw, to end the loop.
  using Died = std::function<void(const Ending& ending)>;

  // Each as Launch::cpus.
  struct Cpus {
    std::vector<int> first_start;
    std::vector<int> later_starts;
  };

  // An empty `log` leaves the node this process's standard error.
  SupervisedNode(Loop& loop, NodeRequest request, Path log, Died died, Cpus cpus = {});
  // Asks the node to end, and kills it if it does not. Waits for what it left to this process.
  ~SupervisedNode();

  // Notices whether the process has ended. Call it on SIGCHLD.
  void check();

  bool is(pid_t pid) const { return child_ && child_->pid() == pid; }

  void strike(FaultKind kind, Duration length);
  // Ends all that have struck, ahead of their time.
  void lift_faults();
  bool is_struck() const { return down_.holds() || paused_.holds() || cut_.holds(); }

  // Lets many nodes end side by side, before their destructors wait for them.
  void ask_to_end();
  // Ends the node as if by its own fault, and waits for that. Safe in a signal handler.
  void abort();

 private:
  // One kind of fault, which lasts until the latest end of those that struck.
  struct ActiveFault {
    Instant end;
    std::function<void()> undo;
    Subscription timer;

    bool holds() const { return timer != nullptr; }
    void lift();
  };

  void start(const std::vector<int>& cpus);
  void end_child();
  void start_after(Duration delay);
  void apply_for(ActiveFault& fault, Duration length, std::function<void()> undo);
  void tell_cut();
  void signal_group(int number);
  void signal_node(int number);

  Loop& loop_;
  NodeRequest request_;
  FailedStarts failed_starts_{request_.data_directory};
  Path log_;
  Died died_;
  std::vector<int> later_cpus_;
  std::optional<Child> child_;
  std::vector<pid_t> groups_;  // Of each start that may still have a process.
  Instant started_;
  Duration patience_{};
  Subscription restart_;
  ActiveFault down_;
  ActiveFault paused_;
  ActiveFault cut_;
  Subscription cut_reminder_;
};

}  // namespace layercast::inline control
