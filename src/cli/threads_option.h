#pragma once

#include <cmath>
#include <cstdint>
#include <optional>
#include <string>

#include "cli/command.h"
#include "os/machine.h"

namespace layercast::inline cli {

// --threads, for the commands that work as fast as the CPU goes.
class ThreadsOption {
 public:
  void declare(Options& options) {
    options.optional("--threads", threads_, "How many threads work; default: one a core");
  }

  // Throws BadInput for a count out of range.
  std::uint32_t count() const {
    if (!threads_) return static_cast<std::uint32_t>(std::ceil(this_machine().cores));
    if (*threads_ < 1 || *threads_ > kMost) {
      throw BadInput("--threads must be from 1 to " + std::to_string(kMost));
    }
    return *threads_;
  }

 private:
  static constexpr std::uint32_t kMost = 1024;
  std::optional<std::uint32_t> threads_;
};

}  // namespace layercast::inline cli
