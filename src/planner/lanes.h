// Sampled channel paths, side by side: one bit of a wide word for each path, so that one
// instruction works on hundreds of them.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

// Compiles a function for several instruction sets, one of which is chosen when the program
// starts. Such a function must give the same bits in each: it never sums floats across a vector.
#if defined(__x86_64__) && !defined(__clang__) && !defined(__SANITIZE_THREAD__)
#define LAYERCAST_WIDE __attribute__((target_clones("avx512f", "avx2", "default")))
#else
#define LAYERCAST_WIDE
#endif

namespace layercast {

inline constexpr std::size_t kLaneWords = 8;
inline constexpr std::size_t kWordLanes = 64;
inline constexpr std::size_t kLanes = kLaneWords * kWordLanes;

using LaneBits = std::uint64_t __attribute__((vector_size(kLanes / 8)));

struct alignas(kLanes / 8) Lanes {
  LaneBits bits{};
};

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

}  // namespace layercast
