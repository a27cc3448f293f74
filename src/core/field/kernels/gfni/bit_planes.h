// The bit planes of a sliced product.
#pragma once

#include <array>
#include <bit>

#include "core/field/kernels/gfni/gfni.h"

namespace layercast::inline field {

inline constexpr std::size_t kBlock = 8;

// A cache line of each of 8 packets, or their 8 planes.
struct LineBlock {
  Gfni::Vector of[kBlock];
};

LAYERCAST_INLINE Gfni::Vector rotate(Gfni::Vector words, unsigned bits) {
  return bits % 64 == 0 ? words : words << bits | words >> (64 - bits);
}

// In every byte, bit b of vector i changes places with bit i of vector b. So it turns packets into
// planes, and planes back into packets. It is a skew, a barrel shift across the vectors, and a skew
// back.
LAYERCAST_INLINE LineBlock slice(const LineBlock& block) {
  constexpr std::array<char, 3> kMovingBits{'\xaa', '\xcc', '\xf0'};
  constexpr int kSecondWhereThird = 0xd8;
  LineBlock now;
  LAYERCAST_UNROLL for (unsigned i = 0; i < kBlock; ++i) {
    now.of[-i % kBlock] = rotate(block.of[i], i);
  }
  LAYERCAST_UNROLL for (unsigned stage = 0; stage < kMovingBits.size(); ++stage) {
    const LineBlock before = now;
    LAYERCAST_UNROLL for (unsigned i = 0; i < kBlock; ++i) {
      const auto staying = __m512i(before.of[i]);
      const auto arriving = __m512i(before.of[(i - (1 << stage)) % kBlock]);
      now.of[i] = Gfni::Vector(_mm512_ternarylogic_epi64(
          staying, arriving, _mm512_set1_epi8(kMovingBits[stage]), kSecondWhereThird));
    }
  }
  LAYERCAST_UNROLL for (unsigned i = 0; i < kBlock; ++i) now.of[i] = rotate(now.of[i], 64 - i);
  return now;
}

// The sum of the vectors whose bits are set in kSet.
template <std::uint32_t kSet>
LAYERCAST_INLINE Gfni::Vector sum_of(const Gfni::Vector* vectors) {
  constexpr std::uint32_t kRest = kSet & (kSet - 1);
  const Gfni::Vector first = vectors[std::countr_zero(kSet)];
  if constexpr (kRest == 0) {
    return first;
  } else if constexpr (std::has_single_bit(kRest)) {
    return first ^ sum_of<kRest>(vectors);
  } else {
    constexpr std::uint32_t kBeyondTwo = kRest & (kRest - 1);
    return Gfni::add(sum_of<kBeyondTwo>(vectors), first, vectors[std::countr_zero(kRest)]);
  }
}

}  // namespace layercast::inline field
