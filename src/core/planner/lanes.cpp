#include "core/planner/lanes.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace layercast::inline planner {
namespace {

// A counter for each path of a part: plane i holds bit i of them all.
template <typename Part>
class Counters {
 public:
  using Vector = typename Part::Vector;
  static constexpr int kTreeDepth = 3;
  static constexpr std::size_t kLeaves = 1 << kTreeDepth;
  struct Leaves {
    Vector of[kLeaves]{};
  };

  // They start at `start`, and overflow at 2^depth.
  Counters(int depth, std::uint32_t start) : depth_(depth) {
    for (int plane = 0; plane < depth; ++plane) {
      if ((start >> plane & 1) != 0) planes_[plane] = ~Vector{};
    }
  }

  // Adds 2^from to the paths in `carry`, and leaves in it those that overflowed.
  void add(Vector& carry, int from = 0) {
    for (int plane = from; plane < depth_; ++plane) {
      const Vector next = planes_[plane] & carry;
      planes_[plane] ^= carry;
      carry = next;
    }
  }

  // Harley and Seal's count: a tree of full adders takes all the leaves for one ripple of carries.
  void add(Leaves leaves) {
#pragma GCC unroll 3
    for (int plane = 0; plane < kTreeDepth; ++plane) {
#pragma GCC unroll 4
      for (std::size_t leaf = 0; leaf < kLeaves; leaf += std::size_t{2} << plane) {
        const Vector& other = leaves.of[leaf + (std::size_t{1} << plane)];
        const Vector odd = planes_[plane] ^ leaves.of[leaf];
        leaves.of[leaf] = (planes_[plane] & leaves.of[leaf]) | (odd & other);
        planes_[plane] = odd ^ other;
      }
    }
    add(leaves.of[0], kTreeDepth);
  }

  // Onto zeros, one for each path of the part.
  void unpack(std::uint32_t* counts) const {
    constexpr std::uint32_t kHalfWord = 32;
    for (int plane = 0; plane < depth_; ++plane) {
      std::array<std::uint32_t, 2 * Part::kWords> halves;
      std::memcpy(halves.data(), &planes_[plane], sizeof halves);
      for (std::size_t half = 0; half < halves.size(); ++half) {
#pragma GCC unroll 2
        for (std::uint32_t lane = 0; lane < kHalfWord; ++lane) {
          counts[half * kHalfWord + lane] |= (halves[half] >> lane & 1) << plane;
        }
      }
    }
  }

 private:
  Vector planes_[32]{};
  int depth_;
};

}  // namespace

PerLane<std::uint32_t> count_heard(std::span<const Lanes> heard,
                                   std::span<const std::uint32_t> slots, std::size_t copies) {
  const std::size_t items = slots.size() / copies;
  PerLane<std::uint32_t> counts{};
  for_each_lane_part([&]<typename Part>(Part part) {
    constexpr std::size_t kLeaves = Counters<Part>::kLeaves;
    Counters<Part> counters(std::bit_width(items), 0);
    for (std::size_t first = 0; first < items; first += kLeaves) {
      typename Counters<Part>::Leaves leaves;
      for (std::size_t copy = 0; copy < copies; ++copy) {
#pragma GCC unroll 8
        for (std::size_t leaf = 0; leaf < kLeaves; ++leaf) {
          if (first + leaf < items) {
            leaves.of[leaf] |= part.of(heard[slots[copy * items + first + leaf]]);
          }
        }
      }
      counters.add(leaves);
    }
    counters.unpack(&counts[part.first_word * kWordLanes]);
  });
  return counts;
}

// Each counter starts `wanted` short of overflowing.
PerLane<std::uint32_t> slots_to_hear(std::span<const Lanes> heard,
                                     std::span<const std::uint32_t> slots, std::uint32_t wanted) {
  PerLane<std::uint32_t> taken;
  taken.fill(slots.size() + 1);
  for_each_lane_part([&]<typename Part>(Part part) {
    Counters<Part> counters(std::bit_width(wanted), -wanted);
    auto waiting = ~typename Part::Vector{};
    std::size_t left = Part::kWords * kWordLanes;
    for (std::size_t index = 0; index < slots.size() && left > 0; ++index) {
      auto done = part.of(heard[slots[index]]) & waiting;
      counters.add(done);
      waiting &= ~done;
      for (std::size_t word = 0; word < Part::kWords; ++word) {
        for (std::uint64_t bits = done[word]; bits != 0; bits &= bits - 1, --left) {
          taken[(part.first_word + word) * kWordLanes + std::countr_zero(bits)] = index + 1;
        }
      }
    }
  });
  return taken;
}

}  // namespace layercast::inline planner
