#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cluster/control/status/status.h"
#include "cluster/net/worker.h"
#include "results/storage/run_directory.h"

namespace layercast::inline control {

inline constexpr const char* kNodesFile = "nodes.json";

// Keeps a run's nodes.json and log up to date, without holding up the loop. It writes a file only
// if its content has changed, and changes that come during one write share the next.
class StateWriter {
 public:
  struct State {
    std::vector<NodeState> nodes;
    RunLog log;
  };

  StateWriter(Loop& loop, RunDirectory& run, std::function<State()> state);

  void save_soon();
  // Runs the loop until the present state is saved.
  void save_now();

 private:
  void write(const State& state);

  Loop& loop_;
  RunDirectory& run_;
  std::function<State()> state_;
  bool writing_ = false;
  bool stale_ = false;
  // The worker's alone.
  std::string saved_nodes_;
  std::optional<RunLog> saved_log_;
  Worker worker_{loop_};
};

}  // namespace layercast::inline control
