// How far a node's latest incarnation has got. It is one small file that is overwritten in place,
// so it still works on a disk that is too full for the reports themselves. Without it, the next
// incarnation could not tell reports that were lost from segments in which the node was down.
#pragma once

#include <cstdint>
#include <optional>

#include "cluster/net/worker.h"
#include "core/base/files.h"
#include "results/format/batch.h"

namespace layercast::inline collector {

// Inside the node's data directory.
inline constexpr const char* kProgressFile = "progress";

struct IncarnationProgress {
  Incarnation incarnation;
  // It has sealed every segment before this one.
  std::uint32_t next_segment = 0;

  bool operator==(const IncarnationProgress&) const = default;
};

// Nothing if the file is lacking or damaged. It changes nothing.
std::optional<IncarnationProgress> read_progress(const Path& file);

class ProgressRecord {
 public:
  // Reads the file, and makes room for it if it is new.
  ProgressRecord(Loop& loop, Path file);

  // Nothing if the file was lacking or damaged.
  const std::optional<IncarnationProgress>& latest() const { return latest_; }

  // It does not wait for the disk. A file that cannot be written is removed, since it would
  // mislead.
  void write(const IncarnationProgress& progress);

 private:
  void flush();
  void sync();

  const Path file_;
  std::optional<IncarnationProgress> latest_;
  bool writing_ = false;
  bool syncing_ = false;
  bool unsynced_ = false;
  // A sync that hangs must not hold up the writes, which outlast the process even so.
  Worker writer_;
  Worker syncer_;
};

}  // namespace layercast::inline collector
