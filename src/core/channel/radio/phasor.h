// Sines from IEEE 754's basic operations alone, which give the same bits on any CPU.
#pragma once

#include <cmath>
#include <numbers>

namespace layercast::inline channel {

// A complex number. The library's may call functions that differ between versions.
template <typename Real>
struct Phasor {
  Phasor operator+(Phasor other) const { return {re + other.re, im + other.im}; }
  Phasor operator-(Phasor other) const { return {re - other.re, im - other.im}; }
  Phasor operator*(Real factor) const { return {re * factor, im * factor}; }
  Phasor operator*(Phasor other) const {
    return {re * other.re - im * other.im, re * other.im + im * other.re};
  }
  Real power() const { return re * re + im * im; }

  Real re = 0;
  Real im = 0;
};

// Of length 1, at so many whole turns. It is good to 1e-15.
inline Phasor<double> phasor_at(double turns) {
  constexpr int kTerms = 28;
  const Phasor<double> angle{0, 2 * std::numbers::pi * (turns - std::floor(turns + 0.5))};
  Phasor<double> sum{1};
  for (int term = kTerms; term > 0; --term) sum = Phasor<double>{1} + sum * angle * (1.0 / term);
  return sum;
}

}  // namespace layercast::inline channel
