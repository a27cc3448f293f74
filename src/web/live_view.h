#pragma once

#include <string>

#include "base/files.h"

namespace layercast {

// Serves the report of a run in progress on a free loopback port, from its own threads, for as
// long as it lives. It costs nothing while nobody looks.
class LiveView {
 public:
  explicit LiveView(const Path& run_directory);
  ~LiveView();

  std::string url() const;
};

}  // namespace layercast
