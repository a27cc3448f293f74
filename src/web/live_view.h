#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "core/base/files.h"

namespace layercast::inline web {

// Serves the report of a run in progress on a free loopback port, from its own threads, for as
// long as it lives. It costs nothing while nobody looks.
class LiveView {
 public:
  // Throws BadInput if the directory holds no run, and MachineFailure if no port is free.
  explicit LiveView(const Path& run_directory);
  // After finish(), this waits a few seconds if somebody is watching, so that they get the verdict.
  ~LiveView();

  std::string url() const;

  // Serves the ReportData of the whole run, and has the page wait for finish() to bring its advice.
  void await_advice(nlohmann::ordered_json data);

  // From now on it serves this: the ReportData of the whole run.
  void finish(const nlohmann::ordered_json& data);

 private:
  class Server;
  std::unique_ptr<Server> server_;
};

}  // namespace layercast::inline web
