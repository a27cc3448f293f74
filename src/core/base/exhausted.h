#pragma once

#include <cerrno>

#include "core/base/error.h"

namespace layercast::inline base {

// The process has run out of descriptors or memory. That says nothing of the file at hand.
struct Exhausted : MachineFailure {
  using MachineFailure::MachineFailure;
};

inline bool is_exhaustion(int error) {
  return error == EMFILE || error == ENFILE || error == ENOMEM;
}

}  // namespace layercast::inline base
