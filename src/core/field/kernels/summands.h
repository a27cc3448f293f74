// Ways to multiply two bytes by products of single bits. They hold for matrices of bytes too, with
// matrices of bits in place of the bits.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "core/field/gf256.h"

namespace layercast::inline field {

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
  static constexpr std::array<Summand, 8> kSummands = [] {
    std::array<Summand, 8> summands{};
    for (std::size_t i = 0; i < summands.size(); ++i)
      summands[i].of_input = summands[i].to = 1 << i;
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

}  // namespace layercast::inline field
