#include "os/random_id.h"

#include <sys/random.h>

#include "core/base/error.h"

namespace layercast::inline os {

std::uint64_t random_id() {
  std::uint64_t id = 0;
  while (id == 0) {
    if (getentropy(&id, sizeof id) != 0) throw_errno("drawing an identifier");
    id >>= 1;  // Fits SQLite's signed integers.
  }
  return id;
}

}  // namespace layercast::inline os
