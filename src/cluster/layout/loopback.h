#pragma once

#include <cstdint>
#include <vector>

#include "cluster/layout/layout.h"
#include "core/base/files.h"

namespace layercast::inline layout {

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
