// What `send` and `receive` tell their user as they go.
#pragma once

#include <nlohmann/json.hpp>

#include <fstream>
#include <map>
#include <optional>
#include <string>

#include "cluster/net/loop.h"
#include "core/base/files.h"
#include "live/complaint.h"
#include "os/clock.h"

namespace layercast::inline cli {

class LiveConsole {
 public:
  // Lines are added to `stats`, if there is one. Throws BadInput if it cannot be opened, or
  // holds something else.
  explicit LiveConsole(const std::optional<Path>& stats);

  // Each topic is told at most once in ten seconds, and what it costs is always counted.
  void complain(const Complaint& complaint);
  Complain complainer() {
    return [this](const Complaint& complaint) { complain(complaint); };
  }
  // All that each topic has cost.
  void tell_what_was_left_out() const;
  // A line on how it is going, at most once in ten seconds.
  void show(const std::string& status);
  // A file that fails is no reason to go off the air.
  void record(const nlohmann::ordered_json& line);

 private:
  bool is_due(const std::string& topic);

  std::map<std::string, Instant> last_told_;
  std::map<std::string, UnitCount> left_out_;
  std::ofstream stats_;
};

// Or until it is stopped.
void run_until_interrupted(Loop& loop);

// To a tenth.
double in_ms(Duration duration);

}  // namespace layercast::inline cli
