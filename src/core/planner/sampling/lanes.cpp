#include "core/planner/sampling/lanes.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace layercast::inline planner {
namespace {

// A number for each path of a part: plane i holds bit i of them all.
template <typename Part>
class Counters {
 public:
  using Vector = typename Part::Vector;

  // They start at 0, and can reach `most`.
  Counters(Part part, std::size_t most) : part_(part), depth_(std::bit_width(most)) {
    for (int plane = 0; plane < std::max(depth_, kTreeDepth); ++plane) planes_[plane] = Vector{};
  }

  void count(std::span<const Lanes> rows, std::span<const std::uint32_t> slots) {
    for (; slots.size() >= kLeaves; slots = slots.subspan(kLeaves)) count_eight(rows, slots);
    for (const std::uint32_t slot : slots) {
      Vector carry = part_.of(rows[slot]);
      add(carry, 0);
    }
  }

  // Adds what `heard`, which can reach `size`, falls short of it.
  void add_shortfall(const Counters& heard, std::uint32_t size) {
    Vector difference[kMostPlanes];
    Vector borrow{};
    for (int plane = 0; plane < heard.depth_; ++plane) {
      const Vector& taken = heard.planes_[plane];
      const bool has_bit = (size >> plane & 1) != 0;
      difference[plane] = has_bit ? ~(taken ^ borrow) : taken ^ borrow;
      borrow = has_bit ? taken & borrow : taken | borrow;
    }
    Vector carry{};
    const int width = std::bit_width(size);
    for (int plane = 0; plane < width; ++plane) {
      const Vector bit = difference[plane] & ~borrow;
      const Vector odd = planes_[plane] ^ bit;
      const Vector next = (planes_[plane] & bit) | (odd & carry);
      planes_[plane] = odd ^ carry;
      carry = next;
    }
    add(carry, width);
  }

  // Onto zeros.
  void unpack(PerLane<std::int32_t>& all_counts) const {
    constexpr std::uint32_t kHalfWord = 32;
    std::int32_t* const counts = &all_counts[part_.first_word * kWordLanes];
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
  static constexpr int kMostPlanes = 32;
  static constexpr int kTreeDepth = 3;
  static constexpr std::size_t kLeaves = 1 << kTreeDepth;

  // Adds 2^from to the paths in `carry`.
  void add(Vector& carry, int from) {
    for (int plane = from; plane < depth_; ++plane) {
      const Vector next = planes_[plane] & carry;
      planes_[plane] ^= carry;
      carry = next;
    }
  }

  // Harley and Seal's count: a tree of full adders takes all the leaves for one ripple of carries.
  void count_eight(std::span<const Lanes> rows, std::span<const std::uint32_t> slots) {
    Vector leaves[kLeaves];
#pragma GCC unroll 8
    for (std::size_t leaf = 0; leaf < kLeaves; ++leaf) leaves[leaf] = part_.of(rows[slots[leaf]]);
#pragma GCC unroll 3
    for (int plane = 0; plane < kTreeDepth; ++plane) {
#pragma GCC unroll 4
      for (std::size_t leaf = 0; leaf < kLeaves; leaf += std::size_t{2} << plane) {
        const Vector& other = leaves[leaf + (std::size_t{1} << plane)];
        const Vector odd = planes_[plane] ^ leaves[leaf];
        leaves[leaf] = (planes_[plane] & leaves[leaf]) | (odd & other);
        planes_[plane] = odd ^ other;
      }
    }
    add(leaves[0], kTreeDepth);
  }

  Vector planes_[kMostPlanes];
  Part part_;
  int depth_;
};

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
  PerLane<std::int32_t> counts{};
  for_each_lane_part([&](auto part) {
    Counters counters(part, slots.size());
    counters.count(rows, slots);
    counters.unpack(counts);
  });
  return counts;
}

PerLane<std::int32_t> count_unknowns(std::span<const Lanes> heard, const PlacedLayer& layer) {
  PerLane<std::int32_t> counts{};
  for_each_lane_part([&](auto part) {
    Counters unknowns(part, layer.allocation.source_packets);
    std::uint32_t begin = 0;
    for (const PlacedLayer::Piece& piece : layer.pieces) {
      Counters in_piece(part, std::max(piece.size, piece.end - begin));
      in_piece.count(heard, std::span(layer.piece_slots).subspan(begin, piece.end - begin));
      unknowns.add_shortfall(in_piece, piece.size);
      begin = piece.end;
    }
    unknowns.unpack(counts);
  });
  return counts;
}

}  // namespace layercast::inline planner
