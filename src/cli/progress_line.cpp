#include "cli/progress_line.h"

#include <fmt/core.h>
#include <unistd.h>

#include <cmath>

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

std::string in_round_units(double seconds) {
  if (seconds < 100) return fmt::format("{:.0f} s", std::ceil(seconds));
  if (seconds < 100 * 60) return fmt::format("{:.0f} min", seconds / 60);
  return fmt::format("{:.1f} h", seconds / 3600);
}

}  // namespace

Progress progress_line(TimeLeft time_left) {
  const Instant start = BootClock::now();
  return [time_left, start, terminal = on_terminal(), due = start + 1s, showing = false](
             std::string_view task, std::uint64_t done, std::uint64_t total) mutable {
    const Instant now = BootClock::now();
    if (done >= total) {
      if (showing) overwrite("");
      showing = false;
    } else if (now >= due) {
      std::string line = fmt::format("{}: {} of {}", task, done, total);
      if (time_left == TimeLeft::kShown && done > 0) {
        const double each_s = to_seconds(now - start) / static_cast<double>(done);
        line += fmt::format(", about {} left",
                            in_round_units(each_s * static_cast<double>(total - done)));
      }
      overwrite(terminal ? line : line + "\n");
      due = now + (terminal ? 100ms : 5000ms);
      showing = terminal;
    }
  };
}

void announce(const std::string& news) { overwrite(news + "\n"); }

}  // namespace layercast::inline cli
