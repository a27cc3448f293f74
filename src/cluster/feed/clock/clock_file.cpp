#include "cluster/feed/clock/clock_file.h"

#include <fmt/core.h>

#include <sstream>

#include "core/coding/checksum.h"

namespace layercast::inline feed {
namespace {

constexpr const char* kFile = "run.clock";

// The checksum also covers the boot's id.
std::string text_of(const SavedClock& saved) {
  const auto ticks = [](Instant instant) { return instant.time_since_epoch().count(); };
  const std::string numbers =
      fmt::format("{} {} {} {}", saved.run, ticks(saved.clock.earliest_start),
                  ticks(saved.clock.latest_start), ticks(saved.clock.known_at));
  const std::string boot = read_file("/proc/sys/kernel/random/boot_id");
  return fmt::format("{} {:016x}\n", numbers, checksum(as_bytes(numbers + boot)).low);
}

}  // namespace

void save_clock(const Path& data_directory, const SavedClock& saved) {
  write_file(data_directory / kFile, text_of(saved));
}

std::optional<SavedClock> load_clock(const Path& data_directory) {
  try {
    const std::string text = read_file(data_directory / kFile);
    std::istringstream numbers(text);
    SavedClock saved;
    numbers >> saved.run;
    RunClock& clock = saved.clock;
    for (Instant* instant : {&clock.earliest_start, &clock.latest_start, &clock.known_at}) {
      Duration::rep ticks = 0;
      numbers >> ticks;
      *instant = Instant(Duration(ticks));
    }
    if (text != text_of(saved) || clock.known_at > BootClock::now()) return std::nullopt;
    return saved;
  } catch (const BadInput&) {
    return std::nullopt;
  }
}

}  // namespace layercast::inline feed
