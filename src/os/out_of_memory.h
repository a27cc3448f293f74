#pragma once

#include <cstdint>
#include <optional>

#include "core/base/files.h"
#include "os/clock.h"
#include "os/process.h"

namespace layercast::inline os {

inline constexpr const char* kMemoryCounts = "/proc/vmstat";

// The kernel kills for lack of memory with a plain SIGKILL, and tells only by counting such kills
// over the whole machine. So while that count grows, nobody can tell what a SIGKILL was for.
std::optional<std::uint64_t> out_of_memory_kills(const Path& counts = kMemoryCounts);

class OutOfMemoryWatch {
 public:
  explicit OutOfMemoryWatch(Path counts = kMemoryCounts);

  // Call it every second or so as well, or an old kill will seem new.
  bool struck_lately();

 private:
  Path counts_;
  std::optional<std::uint64_t> kills_;
  std::optional<Instant> last_growth_;
};

enum class Blame { kOutside, kOwn, kInDoubt };

// Whether a process was ended from outside, or failed, crashed or aborted. It must exit with
// success only when a signal has asked it to.
Blame blame_for(const Ending& ending, OutOfMemoryWatch& memory);

}  // namespace layercast::inline os
