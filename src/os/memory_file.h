#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <string>
#include <string_view>

#include "core/base/files.h"

namespace layercast::inline os {

// A file that needs no disk. A child that shares the descriptor finds it under the same path.
class MemoryFile {
 public:
  explicit MemoryFile(std::string_view content = {}) : file_(memfd_create("file", MFD_CLOEXEC)) {
    if (!file_ || write(file_.get(), content.data(), content.size()) != std::ssize(content)) {
      throw_errno("cannot make a file in memory");
    }
  }

  int descriptor() const { return file_.get(); }
  Path path() const { return "/proc/self/fd/" + std::to_string(file_.get()); }

 private:
  Descriptor file_;
};

}  // namespace layercast::inline os
