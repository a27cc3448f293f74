// Sampled channel paths, side by side: one bit of a wide word for each path, so that one
// instruction works on hundreds of them.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "core/planner/wide.h"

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

// For each path, how many items it heard. `slots` holds `copies` equal lists, one after another,
// and item i is heard if the i-th slot of any list is.
PerLane<std::uint32_t> count_heard(std::span<const Lanes> heard,
                                   std::span<const std::uint32_t> slots, std::size_t copies = 1);

// For each path, how many of `slots` it takes, in their order, to hear `wanted` > 0 of them.
// One more than there are, where they are not enough.
PerLane<std::uint32_t> slots_to_hear(std::span<const Lanes> heard,
                                     std::span<const std::uint32_t> slots, std::uint32_t wanted);

}  // namespace layercast::inline planner
