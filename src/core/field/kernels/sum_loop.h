// One sum of strips (sums.h), written once for all instruction sets (target.h).
#pragma once

#include "core/field/kernels/target.h"

namespace layercast::inline field {

template <typename Isa>
LAYERCAST_INLINE typename Isa::Vector vector_of(PacketIn strip, std::size_t v) {
  typename Isa::Vector vector;
  std::memcpy(&vector, __builtin_assume_aligned(strip + v * sizeof vector, sizeof vector),
              sizeof vector);
  return vector;
}

// Adds kCount vectors of each term. Gives the next sum.
template <typename Isa, std::size_t kCount>
LAYERCAST_INLINE const Place* add_sum(PacketOut base, const Place* next, std::size_t terms) {
  using Vector = typename Isa::Vector;
  const Place* const output = next + terms;
  Vector sums[kCount];
  if (terms % 2 != 0) {
    const PacketIn input = base + *next++;
    LAYERCAST_UNROLL for (std::size_t v = 0; v < kCount; ++v) sums[v] = vector_of<Isa>(input, v);
  } else {
    const auto [first, second] = two_strips(base, next);
    next += 2;
    LAYERCAST_UNROLL for (std::size_t v = 0; v < kCount; ++v) sums[v] =
        vector_of<Isa>(first, v) ^ vector_of<Isa>(second, v);
  }
  for (std::size_t pairs = (terms - 1) / 2; pairs > 0; --pairs, next += 2) {
    const auto [first, second] = two_strips(base, next);
    LAYERCAST_UNROLL for (std::size_t v = 0; v < kCount; ++v) sums[v] ^=
        vector_of<Isa>(first, v) ^ vector_of<Isa>(second, v);
  }
  const PacketOut to = base + *output;
  LAYERCAST_UNROLL for (std::size_t v = 0; v < kCount; ++v) {
    const Vector sum = sums[v];
    std::memcpy(to + v * sizeof sum, &sum, sizeof sum);
  }
  return output + 1;
}

}  // namespace layercast::inline field
