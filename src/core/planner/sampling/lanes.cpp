#include "core/planner/sampling/lanes.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <type_traits>

namespace layercast::inline planner {
namespace {

// A number of `Depth` bits for each path of a part: plane i holds bit i of them all. The depth is a
// constant so that the planes stay in registers.
template <typename Part, int Depth>
struct Counters {
  using Vector = typename Part::Vector;
  static constexpr int kTreeDepth = 3;
  static constexpr std::size_t kLeaves = 1 << kTreeDepth;

  // Adds 2^From to the paths in `carry`.
  template <int From>
  void add(Vector& carry) {
#pragma GCC unroll 32
    for (int plane = From; plane < Depth; ++plane) {
      const Vector next = planes[plane] & carry;
      planes[plane] ^= carry;
      carry = next;
    }
  }

  // Harley and Seal's count: a tree of full adders takes eight slots for one ripple of carries.
  void count(Part part, std::span<const Lanes> rows, std::span<const std::uint32_t> slots) {
    for (; slots.size() >= kLeaves; slots = slots.subspan(kLeaves)) {
      Vector leaves[kLeaves];
#pragma GCC unroll 8
      for (std::size_t leaf = 0; leaf < kLeaves; ++leaf) leaves[leaf] = part.of(rows[slots[leaf]]);
#pragma GCC unroll 3
      for (int plane = 0; plane < kTreeDepth; ++plane) {
#pragma GCC unroll 4
        for (std::size_t leaf = 0; leaf < kLeaves; leaf += std::size_t{2} << plane) {
          add_two(planes[plane], leaves[leaf], leaves[leaf + (std::size_t{1} << plane)]);
        }
      }
      add<kTreeDepth>(leaves[0]);
    }
    for (const std::uint32_t slot : slots) {
      Vector carry = part.of(rows[slot]);
      add<0>(carry);
    }
  }

  // No count exceeds `most`.
  void unpack(Part part, std::size_t most, PerLane<std::int32_t>& all_counts) const {
    constexpr std::uint32_t kHalfWord = 32;
    std::array<std::array<std::uint32_t, 2 * Part::kWords>, Depth> halves;
    std::memcpy(halves.data(), planes, sizeof halves);
    for (std::size_t half = 0; half < 2 * Part::kWords; ++half) {
      std::array<std::uint32_t, kHalfWord> counts{};
      for (int plane = std::bit_width(most); plane-- > 0;) {
#pragma GCC unroll 2
        for (std::uint32_t lane = 0; lane < kHalfWord; ++lane)
          counts[lane] = 2 * counts[lane] + (halves[plane][half] >> lane & 1);
      }
      std::memcpy(&all_counts[part.first_word * kWordLanes + half * kHalfWord], counts.data(),
                  sizeof counts);
    }
  }

  // A full adder, which leaves the carry in `one`.
  static void add_two(Vector& plane, Vector& one, const Vector& other) {
    const Vector odd = plane ^ one;
    one = (plane & one) | (odd & other);
    plane = odd ^ other;
  }

  Vector planes[Depth]{};
};

// Calls work(depth) with a constant depth that holds `most`.
void with_depth_for(std::size_t most, const auto& work) {
  if (most < 1 << 4) return work(std::integral_constant<int, 4>());
  if (most < 1 << 9) return work(std::integral_constant<int, 9>());
  work(std::integral_constant<int, 21>());
}

}  // namespace

double dot(std::span<const float> one, std::span<const float> other) {
  constexpr std::size_t kSums = 16;
  std::array<float, kSums> sums{};
  std::size_t at = 0;
  for (; at + kSums <= one.size(); at += kSums) {
    for (std::size_t sum = 0; sum < kSums; ++sum) sums[sum] += one[at + sum] * other[at + sum];
  }
  double total = 0;
  for (; at < one.size(); ++at) total += one[at] * other[at];
  for (const float sum : sums) total += sum;
  return total;
}

PerLane<std::int32_t> count_set(std::span<const Lanes> rows, std::span<const std::uint32_t> slots) {
  PerLane<std::int32_t> counts;
  with_depth_for(slots.size(), [&]<typename Depth>(Depth /*depth*/) {
    for_each_lane_part([&]<typename Part>(Part part) {
      Counters<Part, Depth::value> counters;
      counters.count(part, rows, slots);
      counters.unpack(part, slots.size(), counts);
    });
  });
  return counts;
}

}  // namespace layercast::inline planner
