// How far each of a parent's children has said that it got: see HostProgress. It outlasts the
// parent, which may die together with a child whose own disk knows too little.
#pragma once

#include <cstdint>
#include <vector>

#include "cluster/net/worker.h"
#include "core/base/files.h"
#include "core/coding/plan.h"

namespace layercast::inline feed {

class ChildProgress {
 public:
  // Takes what is sound of the directory's file.
  ChildProgress(Loop& loop, const Path& data_directory);

  // The first segment that the host has neither sealed nor owed, as far as is known.
  std::uint32_t of(RunId run, std::uint32_t host) const;
  // Forgets other runs. It does not wait for the disk, and a disk that fails only knows less.
  void note(RunId run, std::uint32_t host, std::uint32_t next_segment);

 private:
  // The file is a row of these. Each is true by itself, so a torn write does no harm.
  struct Entry {
    RunId run = 0;
    std::uint32_t host = 0;
    std::uint32_t next_segment = 0;
    std::uint64_t check = 0;

    std::uint64_t due_check() const;
  };

  void flush();

  const Path file_;
  std::vector<Entry> entries_;
  bool writing_ = false;
  bool unwritten_ = false;
  Worker writer_;
};

}  // namespace layercast::inline feed
