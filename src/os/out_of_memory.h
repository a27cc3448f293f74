#pragma once

#include <cstdint>
#include <optional>

#include "core/base/files.h"
#include "os/clock.h"
#include "os/process.h"

namespace layercast::inline os {

// The kernel kills for lack of memory with a plain SIGKILL, and tells only by counting such kills
// over the whole machine. So a SIGKILL is put down to memory when that count has just grown.
class OutOfMemoryWatch {
 public:
  explicit OutOfMemoryWatch(Path counts = "/proc/vmstat");

  // Call it every second or so as well, or an old kill will seem new.
  bool struck_lately();

 private:
  Path counts_;
  std::optional<std::uint64_t> kills_;
  std::optional<Instant> last_growth_;
};

// Whether a node or a receiver failed, crashed, aborted or ran out of memory, rather than being
// ended from outside. They exit with success only when a signal has asked them to.
bool is_own_fault(const Ending& ending, OutOfMemoryWatch& memory);

}  // namespace layercast::inline os
