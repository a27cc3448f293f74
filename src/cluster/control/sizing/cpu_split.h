#pragma once

#include <cstdint>

namespace layercast::inline control {

// A node of the back end starts at full speed, and outranks the phones. So on a machine that they
// share, one that starts again keeps to a few CPUs.
struct CpuSplit {
  std::uint32_t back_end = 0;  // 0: there is no split.
  // Hosts keep off those CPUs, and stores, collectors and the operator keep to them, for the whole
  // run.
  bool is_set_aside = false;
  // So do towers, unless they could fall behind among the nodes that are starting.
  bool holds_towers = false;
};

}  // namespace layercast::inline control
