// What a sliced product is made of: bit planes, and ways to multiply them.
#pragma once

#include <array>
#include <bit>

#include "field/gfni.h"

namespace layercast {

inline constexpr std::size_t kBlock = 8;

// A cache line of each of 8 packets, or their 8 planes.
struct Block {
  Gfni::Vector of[kBlock];
};

LAYERCAST_INLINE Gfni::Vector rotate(Gfni::Vector words, unsigned bits) {
  return bits % 64 == 0 ? words : words << bits | words >> (64 - bits);
}

// In every byte, bit b of vector i changes places with bit i of vector b. So it turns packets into
// planes, and planes back into packets. It is a skew, a barrel shift across the vectors, and a skew
// back.
LAYERCAST_INLINE Block slice(const Block& block) {
  constexpr std::array<char, 3> kMovingBits{'\xaa', '\xcc', '\xf0'};
  constexpr int kSecondWhereThird = 0xd8;
  Block now;
  LAYERCAST_UNROLL for (unsigned i = 0; i < kBlock; ++i) {
    now.of[-i % kBlock] = rotate(block.of[i], i);
  }
  LAYERCAST_UNROLL for (unsigned stage = 0; stage < kMovingBits.size(); ++stage) {
    const Block before = now;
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

// One product of bits: the factor's bits that it sums, the input's, and the output's that it adds
// to.
struct Summand {
  std::uint8_t of_factor = 1;
  std::uint8_t of_input = 1;
  std::uint8_t to = 1;
};

// With y = x, x^2 and x^4 in turn:
//
//   (a + b y)(c + d y) = ac (1 + y) + bd (y + y^2) + (a + b)(c + d) y
struct Karatsuba {
  static constexpr std::array<Summand, 27> kSummands = [] {
    std::array<Summand, 27> summands{};
    for (std::size_t count = 1, shift = 1; count < summands.size(); count *= 3, shift *= 2) {
      const std::uint8_t y = 1 << shift;
      for (std::size_t i = 0; i < count; ++i) {
        const std::uint8_t to = summands[i].to;
        const std::uint8_t low = summands[i].of_input;
        const std::uint8_t high = low << shift;
        const std::uint8_t both = low | high;
        summands[i] = {low, low, gf256::product(to, 1 ^ y)};
        summands[i + count] = {high, high, gf256::product(to, y ^ gf256::product(y, y))};
        summands[i + 2 * count] = {both, both, gf256::product(to, y)};
      }
    }
    return summands;
  }();
};

// For factors of 0 and 1.
struct PlaneByPlane {
  static constexpr std::array<Summand, kBlock> kSummands = [] {
    std::array<Summand, kBlock> summands{};
    for (std::size_t i = 0; i < kBlock; ++i) summands[i].of_input = summands[i].to = 1 << i;
    return summands;
  }();
};

// The set of summands that add to a plane.
template <typename Method>
constexpr std::uint32_t summands_of(std::size_t plane) {
  std::uint32_t set = 0;
  for (std::size_t i = 0; i < Method::kSummands.size(); ++i) {
    set |= (Method::kSummands[i].to >> plane & 1U) << i;
  }
  return set;
}

}  // namespace layercast
