#pragma once

#include <array>
#include <csignal>
#include <functional>
#include <mutex>
#include <thread>

#include "core/base/files.h"

namespace layercast::inline real_video {

// A folder for unfinished files. It is removed with this object, or before Ctrl-C, SIGTERM or a
// hang-up ends the process. There may be one at a time.
class WorkFolder {
 public:
  explicit WorkFolder(Path path);
  WorkFolder(const WorkFolder&) = delete;
  WorkFolder& operator=(const WorkFolder&) = delete;
  ~WorkFolder();

  Path file(const Path& name) const { return path_ / name; }

  // Those signals wait for it.
  void finish(const std::function<void()>& move_files_out);

 private:
  void remove_in_the_end();

  const Path path_;
  std::array<struct sigaction, NSIG> before_{};
  std::mutex finishing_;
  std::thread remover_;
};

}  // namespace layercast::inline real_video
