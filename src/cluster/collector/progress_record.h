// How far a node's latest incarnation has got, and how it ended. It is one small file that is
// overwritten in place, so it still works on a disk that is too full for the reports themselves.
// Without it, the next incarnation could not tell reports that were lost from segments in which the
// node was down.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>

#include "cluster/collector/lineage.h"
#include "cluster/net/worker.h"
#include "core/base/files.h"
#include "os/out_of_memory.h"
#include "results/format/report.h"

namespace layercast::inline collector {

// Inside the node's data directory.
inline constexpr const char* kProgressFile = "progress";

// Nothing if the file is lacking or damaged.
std::optional<Predecessor> read_progress(const Path& file,
                                         const Path& memory_counts = kMemoryCounts);

class ProgressRecord {
 public:
  // Reads the file, and makes room for it if it is new.
  ProgressRecord(Loop& loop, Path file, Path memory_counts = kMemoryCounts);

  const std::optional<Predecessor>& found() const { return found_; }
  // What an earlier process had set aside, and not dropped.
  const std::optional<Predecessor>& found_aside() const { return found_aside_; }

  // Keeps a copy of the file as it now is, unless there is one or the disk refuses it.
  void set_aside();
  void drop_aside();

  // It does not wait for the disk. A file that cannot be written is removed, since it would
  // mislead.
  void write(const std::optional<IncarnationProgress>& progress);

  // A report of this disk that was once acknowledged. It outlasts the process, and is not synced.
  const std::optional<ReportKey>& acknowledged() const { return acknowledged_; }
  void note_acknowledged(const std::optional<ReportKey>& key);

  // While memory is short, a death is in doubt even if a reboot has taken the kernel's counts.
  void note_memory(bool is_short);

  // The process is ending by its own fault. Safe in a signal handler.
  void note_failure() const;

 private:
  void flush();
  void sync();

  const Path file_;
  const Path memory_counts_;
  const std::optional<Predecessor> found_;
  const Path aside_ = file_.string() + "-set-aside";
  const std::optional<Predecessor> found_aside_ = read_progress(aside_, memory_counts_);
  bool has_aside_ = found_aside_.has_value();
  std::optional<IncarnationProgress> latest_;
  std::optional<ReportKey> acknowledged_;
  std::atomic<IncarnationId> latest_id_ = 0;
  bool short_of_memory_ = false;
  bool writing_ = false;
  bool needs_sync_ = false;  // Of the next write.
  bool syncing_ = false;
  bool unsynced_ = false;
  // A sync that hangs must not hold up the writes, which outlast the process even so.
  Worker writer_;
  Worker syncer_;
};

}  // namespace layercast::inline collector
