#include "cli/progress_line.h"

#include <fmt/core.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "os/clock.h"

namespace layercast::inline cli {
namespace {

using namespace std::chrono_literals;

std::atomic<bool> has_shown_progress;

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
      has_shown_progress = true;
    }
  };
}

std::jthread planning_heartbeat() {
  return std::jthread([](const std::stop_token& stop) {
    constexpr auto kSilence = 10s;
    const Instant start = BootClock::now();
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopped;
    while (!stopped.wait_for(lock, stop, kSilence, [&] { return stop.stop_requested(); })) {
      if (!has_shown_progress.exchange(false))
        announce(fmt::format("planning: {} s so far", (BootClock::now() - start) / 1s));
    }
  });
}

Progress planning_progress() {
  return [line = progress_line(), heartbeat = std::make_shared<std::jthread>(planning_heartbeat())](
             auto... news) { line(news...); };
}

void announce(const std::string& news) { overwrite(news + "\n"); }

}  // namespace layercast::inline cli
