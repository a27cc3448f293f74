#pragma once

#include <cstdint>
#include <vector>

#include "cluster/layout/layout.h"
#include "core/base/files.h"

namespace layercast::inline layout {

// One node's ports. No other Layercast process picks them while the claim lives.
struct FreePorts {
  std::uint16_t first_port = 0;
  Descriptor claim;
};

// The first from `lowest` on that are free on every interface. Throws MachineFailure if none are.
FreePorts claim_free_ports(std::uint16_t lowest);

// A whole cluster on free ports of 127.0.0.1. No other Layercast process picks those ports while
// this object lives.
class LoopbackLayout {
 public:
  // Throws MachineFailure if too few ports are free.
  explicit LoopbackLayout(std::uint32_t hosts);

  const Layout& layout() const { return layout_; }

 private:
  Layout layout_;
  std::vector<Descriptor> claims_;
};

}  // namespace layercast::inline layout
