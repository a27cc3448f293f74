#include "os/clock_reading.h"

#include <string>

#include "core/base/files.h"

namespace layercast::inline os {

// The kernel's id is a random UUID, so its first 15 digits will do.
std::uint64_t boot_number() {
  static const std::uint64_t number = [] {
    std::string id = read_file("/proc/sys/kernel/random/boot_id");
    std::erase(id, '-');
    return std::stoull(id.substr(0, 15), nullptr, 16);
  }();
  return number;
}

}  // namespace layercast::inline os
