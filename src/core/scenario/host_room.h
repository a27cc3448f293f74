#pragma once

#include <cstdint>

#include "core/base/duration.h"

namespace layercast::inline scenario {

// What a host had time for when its machine was timed, with no slack. Its probe of the speed goes
// by this: see cluster/host/speed.
struct HostRoom {
  std::uint32_t phones = 0;  // In a frame's time, with its own.
  double cores = 0;          // Those that its receivers had for that. 0 if it is not to probe.
  Duration yardstick{};      // What the probe's fixed work took then, if that is known.

  bool operator==(const HostRoom&) const = default;
};

}  // namespace layercast::inline scenario
