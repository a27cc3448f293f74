// Single elements of GF(256), modulo x^8 + x^4 + x^3 + x^2 + 1. Addition is XOR, and GF(2) is the
// subfield {0, 1}.
#pragma once

#include <array>
#include <cstdint>

namespace layercast::gf256 {

inline constexpr unsigned kPolynomial = 0x11d;
inline constexpr unsigned kUnits = 255;

constexpr std::uint8_t times_x(std::uint8_t a) {
  return static_cast<std::uint8_t>(a << 1 ^ ((a & 0x80) != 0 ? kPolynomial : 0));
}

// Powers of x, which generates the field. Zero has a logarithm so large that every sum with it
// falls among the zeros at the end of `power`, so a product needs no branch.
struct Logarithms {
  static constexpr unsigned kOfZero = 2 * kUnits;

  std::array<std::uint16_t, 256> of{};
  std::array<std::uint8_t, 2 * kOfZero + 1> power{};

  constexpr Logarithms() {
    std::uint8_t value = 1;
    for (unsigned exponent = 0; exponent < kUnits; ++exponent, value = times_x(value)) {
      of[value] = exponent;
      power[exponent] = power[exponent + kUnits] = value;
    }
    of[0] = kOfZero;
  }
};

inline constexpr Logarithms kLog;

constexpr std::uint8_t product(std::uint8_t a, std::uint8_t b) {
  return kLog.power[kLog.of[a] + kLog.of[b]];
}

// `a` must not be zero.
constexpr std::uint8_t inverse(std::uint8_t a) { return kLog.power[kUnits - kLog.of[a]]; }

}  // namespace layercast::gf256
