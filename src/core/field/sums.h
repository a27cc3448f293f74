#pragma once

#include <cstdint>
#include <span>

namespace layercast::inline field {

// Where a packet's strip lies, in bytes from a base (strips.h).
using Place = std::int32_t;

// Sums of strips, to be done in order. Each is the places of its terms, at least one, and then that
// of its output.
struct Sums {
  std::span<const Place> program;
  std::size_t terms = 0;
};

}  // namespace layercast::inline field
