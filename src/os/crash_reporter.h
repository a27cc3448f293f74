#pragma once

#include <string>
#include <vector>

#include "os/fatal_signals.h"

namespace layercast::inline os {

// Starts this program once more, with other arguments, if a fatal signal or an exception ends its
// scope. The new process outlives this one, prints nothing and ignores SIGTERM, so it must soon end
// by itself. Nobody waits for it.
class CrashReporter {
 public:
  explicit CrashReporter(std::vector<std::string> arguments);
  CrashReporter(const CrashReporter&) = delete;
  CrashReporter& operator=(const CrashReporter&) = delete;
  ~CrashReporter();

 private:
  // Safe in a signal handler.
  void start() const;

  std::vector<std::string> words_;
  std::vector<char*> argv_;
  OnFatalSignal crash_{[this] { start(); }};
};

}  // namespace layercast::inline os
