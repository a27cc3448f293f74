#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace layercast {

// XXH3-128.
struct Checksum {
  std::uint64_t low = 0;
  std::uint64_t high = 0;

  bool operator==(const Checksum&) const = default;
};

Checksum checksum(ByteView bytes);

}  // namespace layercast
