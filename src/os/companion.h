#pragma once

#include <functional>

#include "core/base/files.h"

namespace layercast::inline os {

// Returns once the process that started the companion has ended, or has closed its descriptor.
using AwaitParting = std::function<void()>;

// Runs `life` in a copy of this process, which must have no other thread. The copy is not its
// child, has none of its files, prints nothing and ignores requests to end. So it must end by
// itself soon after the parting. Throws MachineFailure if it cannot be started.
[[nodiscard]] Descriptor start_companion(const std::function<void(const AwaitParting&)>& life);

}  // namespace layercast::inline os
