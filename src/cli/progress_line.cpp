#include "cli/progress_line.h"

#include <fmt/core.h>
#include <unistd.h>

#include "base/clock.h"

namespace layercast {

using namespace std::chrono_literals;

Progress progress_line() {
  return [terminal = isatty(STDERR_FILENO) != 0, due = BootClock::now() + 1s, showing = false](
             std::string_view task, std::uint64_t done, std::uint64_t total) mutable {
    if (done >= total) {
      if (showing) fmt::print(stderr, "\r\033[K");
      showing = false;
    } else if (BootClock::now() >= due) {
      fmt::print(stderr, "{}{}: {} of {}{}", terminal ? "\r" : "", task, done, total,
                 terminal ? "\033[K" : "\n");
      due = BootClock::now() + (terminal ? 100ms : 5000ms);
      showing = terminal;
    }
  };
}

}  // namespace layercast
