#include "os/restart.h"

#include <unistd.h>

#include "os/programs.h"

namespace layercast::inline os {

Restart::Restart() : words_(read_file("/proc/self/cmdline")) {
  for (std::size_t at = 0; at < words_.size(); ++at) {
    if (at == 0 || words_[at - 1] == '\0') pointers_.push_back(&words_[at]);
  }
  pointers_.push_back(nullptr);
}

void Restart::now() const {
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  execv(kThisImage, pointers_.data());
}

}  // namespace layercast::inline os
