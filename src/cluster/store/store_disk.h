// What a store member keeps from one life to the next. Calls block, and throw MachineFailure if the
// disk fails, which leaves the files as good as they were.
#pragma once

#include <cstdint>
#include <utility>

#include "cluster/store/etcd_files.h"
#include "core/base/files.h"

namespace layercast::inline store {

class StoreDisk {
 public:
  explicit StoreDisk(Path directory) : directory_(std::move(directory)) {}

  Path etcd_directory() const { return directory_ / "etcd"; }
  Path etcd_output() const { return directory_ / "etcd.log"; }

  // Takes the log of an etcd that has ended, if it is more advanced than the saved one, and only
  // then removes etcd's directory. Damaged files are set aside, as if the disk had been wiped.
  // Returns the position of the saved log. Throws BadInput if its format is newer.
  Position save_log() const;
  Log saved_log() const;

  std::uint64_t highest_generation() const;
  void record_generation(std::uint64_t generation) const;

 private:
  Path directory_;
};

}  // namespace layercast::inline store
