#pragma once

#include <cstdint>

#include "core/base/bytes.h"

namespace layercast::inline coding {

struct Checksum {
  std::uint64_t low = 0;
  std::uint64_t high = 0;

  bool operator==(const Checksum&) const = default;
};

// XXH3-128, for headers and stored records. Layers have layer_checksum.h.
Checksum checksum(ByteView bytes);

}  // namespace layercast::inline coding
