#include "planner/lanes.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace layercast {
namespace {

// A counter for each path: plane i holds bit i of them all.
using Planes = std::array<Lanes, 32>;

// Adds `carry` at plane `from`, and leaves in it the paths that overflow plane `to` - 1.
[[gnu::always_inline]] inline void ripple(Planes& planes, int from, int to, Lanes& carry) {
  for (int plane = from; plane < to; ++plane) {
    const LaneBits next = planes[plane].bits & carry.bits;
    planes[plane].bits ^= carry.bits;
    carry.bits = next;
  }
}

// A full adder: sum + a + b becomes sum + 2 a.
[[gnu::always_inline]] inline void add_pair(Lanes& sum, Lanes& a, const Lanes& b) {
  const LaneBits odd = sum.bits ^ a.bits;
  a.bits = (sum.bits & a.bits) | (odd & b.bits);
  sum.bits = odd ^ b.bits;
}

[[gnu::always_inline]] inline PerLane<std::uint32_t> unpack(const Planes& planes, int depth) {
  constexpr std::uint32_t kHalfWord = 32;
  PerLane<std::uint32_t> counts{};
  for (int plane = 0; plane < depth; ++plane) {
    std::array<std::uint32_t, kLanes / kHalfWord> halves;
    std::memcpy(halves.data(), &planes[plane], sizeof halves);
    for (std::size_t half = 0; half < halves.size(); ++half) {
#pragma GCC unroll 2
      for (std::uint32_t lane = 0; lane < kHalfWord; ++lane) {
        counts[half * kHalfWord + lane] |= (halves[half] >> lane & 1) << plane;
      }
    }
  }
  return counts;
}

}  // namespace

// Harley and Seal's count: a tree of full adders takes eight items for one ripple.
LAYERCAST_WIDE PerLane<std::uint32_t> count_heard(std::span<const Lanes> heard,
                                                  std::span<const std::uint32_t> slots,
                                                  std::size_t copies) {
  constexpr int kTreeDepth = 3;
  constexpr std::size_t kLeaves = 1 << kTreeDepth;
  const std::size_t items = slots.size() / copies;
  const int depth = std::bit_width(items);
  Planes planes{};
  for (std::size_t first = 0; first < items; first += kLeaves) {
    std::array<Lanes, kLeaves> leaves{};
    for (std::size_t copy = 0; copy < copies; ++copy) {
#pragma GCC unroll 8
      for (std::size_t leaf = 0; leaf < kLeaves; ++leaf) {
        if (first + leaf < items)
          leaves[leaf].bits |= heard[slots[copy * items + first + leaf]].bits;
      }
    }
#pragma GCC unroll 3
    for (int plane = 0; plane < kTreeDepth; ++plane) {
#pragma GCC unroll 4
      for (std::size_t leaf = 0; leaf < kLeaves; leaf += std::size_t{2} << plane) {
        add_pair(planes[plane], leaves[leaf], leaves[leaf + (std::size_t{1} << plane)]);
      }
    }
    ripple(planes, kTreeDepth, depth, leaves[0]);
  }
  return unpack(planes, depth);
}

// Each counter starts `wanted` short of overflowing.
LAYERCAST_WIDE PerLane<std::uint32_t> slots_to_hear(std::span<const Lanes> heard,
                                                    std::span<const std::uint32_t> slots,
                                                    std::uint32_t wanted) {
  const int depth = std::bit_width(wanted);
  Planes planes{};
  for (int plane = 0; plane < depth; ++plane) {
    if ((-wanted >> plane & 1) != 0) planes[plane].bits = ~LaneBits{};
  }
  PerLane<std::uint32_t> taken;
  taken.fill(slots.size() + 1);
  LaneBits waiting = ~LaneBits{};
  std::size_t left = kLanes;
  for (std::size_t index = 0; index < slots.size() && left > 0; ++index) {
    Lanes done{heard[slots[index]].bits & waiting};
    ripple(planes, 0, depth, done);
    waiting &= ~done.bits;
    for (std::size_t word = 0; word < kLaneWords; ++word) {
      for (std::uint64_t bits = done.bits[word]; bits != 0; bits &= bits - 1, --left) {
        taken[word * kWordLanes + std::countr_zero(bits)] = index + 1;
      }
    }
  }
  return taken;
}

}  // namespace layercast
