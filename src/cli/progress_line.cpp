#include "cli/progress_line.h"

#include <fmt/core.h>
#include <unistd.h>

#include "os/clock.h"

namespace layercast::inline cli {
namespace {

using namespace std::chrono_literals;

bool on_terminal() { return isatty(STDERR_FILENO) != 0; }

// On a terminal, `text` takes the place of the line that is showing. A failure is ignored, since a
// terminal that has hung up must not cut the work short.
void overwrite(const std::string& text) {
  std::fputs(((on_terminal() ? "\r\033[K" : "") + text).c_str(), stderr);
}

}  // namespace

Progress progress_line() {
  return [terminal = on_terminal(), due = BootClock::now() + 1s, showing = false](
             std::string_view task, std::uint64_t done, std::uint64_t total) mutable {
    if (done >= total) {
      if (showing) overwrite("");
      showing = false;
    } else if (BootClock::now() >= due) {
      overwrite(fmt::format("{}: {} of {}{}", task, done, total, terminal ? "" : "\n"));
      due = BootClock::now() + (terminal ? 100ms : 5000ms);
      showing = terminal;
    }
  };
}

void announce(const std::string& news) { overwrite(news + "\n"); }

}  // namespace layercast::inline cli
