// Sampled channel paths, side by side: one bit of a wide word for each path, so that one
// instruction works on hundreds of them.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "core/base/wide.h"

namespace layercast::inline planner {

inline constexpr std::size_t kLaneWords = 8;
inline constexpr std::size_t kWordLanes = 64;
inline constexpr std::size_t kLanes = kLaneWords * kWordLanes;

struct alignas(kLanes / 8) Lanes {
  std::array<std::uint64_t, kLaneWords> words{};
};

// As many of the lanes' words as fit one vector.
template <typename W>
struct LanePart {
  using Vector = typename W::Vector;
  static constexpr std::size_t kWords = W::kWords;

  const Vector& of(const Lanes& lanes) const {
    return reinterpret_cast<const Vector&>(lanes.words[first_word]);
  }
  Vector& of(Lanes& lanes) const { return reinterpret_cast<Vector&>(lanes.words[first_word]); }

  std::size_t first_word = 0;
};

// Calls work(LanePart) until every word has had its turn.
void for_each_lane_part(const auto& work) {
  in_widest_vectors([&]<typename W>(W /*width*/) {
    for (std::size_t word = 0; word < kLaneWords; word += W::kWords) work(LanePart<W>{word});
  });
}

template <typename T>
using PerLane = std::array<T, kLanes>;

// The sum of the products, in an order that is the same on any CPU.
double dot(std::span<const float> one, std::span<const float> other);

// For each path, how many of `slots` are set in `rows`.
PerLane<std::int32_t> count_set(std::span<const Lanes> rows, std::span<const std::uint32_t> slots);

}  // namespace layercast::inline planner
