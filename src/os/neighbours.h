#pragma once

#include <cstdint>
#include <string>

#include "core/base/files.h"

namespace layercast::inline os {

// Those of one group that share their cores and their network, in whichever processes.
class Neighbours {
 public:
  // Joins them while it lives. Throws MachineFailure if it cannot.
  explicit Neighbours(std::uint64_t group);

  // With this one.
  std::uint32_t count() const;

 private:
  // Each holds a name that begins so, among the abstract sockets. The kernel frees it at any end.
  const std::string prefix_;
  const Descriptor name_;
};

}  // namespace layercast::inline os
