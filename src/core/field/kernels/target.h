// For loops that are compiled once for each instruction set. The file that includes them defines
// LAYERCAST_TARGET, the attribute that enables its instructions. Only functions with that attribute
// use them, so the program runs on any CPU.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>

#include "core/field/kernel.h"

#define LAYERCAST_INLINE LAYERCAST_TARGET [[gnu::always_inline]] inline
#define LAYERCAST_UNROLL _Pragma("GCC unroll 32")

namespace layercast::inline field {

// One load for two places, since theirs compete with the strips'.
[[gnu::always_inline]] inline std::array<PacketIn, 2> two_strips(PacketIn base,
                                                                 const Place* places) {
  std::int64_t both = 0;
  std::memcpy(&both, places, sizeof both);
  asm("" : "+r"(both));
  return {base + static_cast<Place>(both), base + (both >> 32)};
}

}  // namespace layercast::inline field
