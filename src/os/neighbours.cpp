#include "os/neighbours.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <fstream>

#include "core/base/error.h"
#include "os/machine.h"
#include "os/random_id.h"

namespace layercast::inline os {

Neighbours::Neighbours(std::uint64_t group)
    : prefix_("layercast-" + std::to_string(group) + "-" + std::to_string(machine_id()) + "-"),
      name_(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
  sockaddr_un name{.sun_family = AF_UNIX};
  (prefix_ + std::to_string(random_id())).copy(name.sun_path + 1, sizeof name.sun_path - 1);
  if (!name_ || bind(name_.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) != 0) {
    throw_errno("cannot open a socket");
  }
}

std::uint32_t Neighbours::count() const {
  std::ifstream sockets("/proc/net/unix");
  std::uint32_t found = 0;
  for (std::string line; std::getline(sockets, line);) {
    found += line.find(prefix_) != std::string::npos ? 1 : 0;
  }
  return found;
}

}  // namespace layercast::inline os
