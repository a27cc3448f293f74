// Failures of four phones at once, as log hazards: ln h, for the failure 1 - exp(-h). These are
// good to five digits, which is enough to steer by, and give the same bits on any CPU.
#pragma once

#include <cstddef>
#include <cstdint>
#include <numbers>

namespace layercast::inline planner {

inline constexpr std::size_t kQuad = 4;
using Quad [[gnu::vector_size(kQuad * sizeof(float))]] = float;

// Of what never fails, and of what always does.
inline constexpr float kNeverFails = -36;
inline constexpr float kAlwaysFails = 4;

inline Quad larger(Quad one, Quad other) { return one > other ? one : other; }
inline Quad smaller(Quad one, Quad other) { return one < other ? one : other; }
inline float total(Quad quad) { return (quad[0] + quad[1]) + (quad[2] + quad[3]); }

// For x up to 80. It stops at e^-40, so that no square of it leaves a float's range.
inline Quad quick_exp(Quad x) {
  using Bits [[gnu::vector_size(sizeof(Quad))]] = std::uint32_t;
  // Adding this leaves a whole number, in the low bits.
  constexpr float kRounds = 0x1.8p23F;
  x = larger(x, Quad{} - 40);
  const Quad rounded = x * std::numbers::log2e_v<float> + kRounds;
  const Quad r = x - (rounded - kRounds) * std::numbers::ln2_v<float>;
  const Quad series =
      (1 + r) + r * r * ((0.5F + r * (1.0F / 6)) + r * r * (1.0F / 24 + r * (1.0F / 120)));
  return reinterpret_cast<Quad>(reinterpret_cast<Bits>(series) +
                                (reinterpret_cast<Bits>(rounded) << 23));
}

// That either of two things fails: (a^p + b^p)^(1/p) of their hazards (Gumbel's copula). An overlap
// p of 1 is for things that fail apart, and it is higher the more they fail together.
inline Quad joined(Quad one, Quad other, Quad overlap) {
  const Quad most = larger(one, other);
  const Quad ratio = quick_exp((smaller(one, other) - most) * overlap);
  // ln(1 + ratio) = 2 atanh(s).
  const Quad s = ratio / (2 + ratio);
  const Quad square = s * s;
  return most + s / overlap * (2 + square * (2.0F / 3 + square * (2.0F / 5 + square * 0.31F)));
}

inline Quad failure_at(Quad hazard) {
  const Quad series = hazard * (1 - hazard * (0.5F - hazard * (1.0F / 6)));
  return hazard < 0.05F ? series : 1 - quick_exp(-hazard);
}

}  // namespace layercast::inline planner
