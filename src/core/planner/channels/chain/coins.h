// Biased coins for hundreds of paths at once.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "core/base/random.h"
#include "core/planner/sampling/lanes.h"

namespace layercast::inline planner {

// For each word of the lanes, two chances as binary fractions.
struct Chances {
  void set(std::size_t word, double when_clear, double when_set) {
    if_clear.words[word] = binary_fraction(when_clear);
    if_set.words[word] = binary_fraction(when_set);
  }

  static std::uint64_t binary_fraction(double chance) {
    if (chance >= 1) return ~std::uint64_t{0};
    return chance > 0 ? static_cast<std::uint64_t>(chance * 0x1p64) : 0;
  }

  // The largest chance that a lane changes its value.
  std::uint64_t most_change() const {
    std::uint64_t most = 0;
    for (std::size_t word = 0; word < kLaneWords; ++word)
      most = std::max({most, if_clear.words[word], ~if_set.words[word]});
    return most;
  }

  Lanes if_clear;
  Lanes if_set;
};

// Random bits for a part of the lanes, from one SFC64 generator (Doty-Humphrey) for each word.
template <typename Part>
class Coins {
 public:
  using Vector = typename Part::Vector;

  Coins(Part part, std::uint64_t seed) : part_(part) {
    for (std::size_t word = 0; word < Part::kWords; ++word) {
      Random& random =
          late_.emplace_back(Random(Stream::kPlanSearch, {seed, part.first_word + word}));
      a_[word] = random.next();
      b_[word] = random.next();
      c_[word] = random.next();
    }
  }

  // Sets each lane of `bits` with the chance that belongs to its present value. A lane takes the
  // digit of its chance at which its coin first comes up, and digit k has the chance 2^-k.
  void toss(const Chances& chances, Vector& bits) {
    constexpr int kDigits = 12;
    Vector if_clear = part_.of(chances.if_clear);
    Vector if_set = part_.of(chances.if_set);
    Vector open = ~Vector{};
    Vector picked{};
    for (int digit = 0; digit < kDigits; ++digit, if_clear += if_clear, if_set += if_set) {
      Vector coins;
      draw(coins);
      picked |= open & coins & ((bits & -(if_set >> 63)) | (~bits & -(if_clear >> 63)));
      open &= ~coins;
    }

    // The one lane in thousands that is still open draws against the rest of its chance.
    std::uint64_t any_open = 0;
    for (std::size_t word = 0; word < Part::kWords; ++word) any_open |= open[word];
    if (any_open != 0) toss_late(open, bits, if_clear, if_set, picked);
    bits = picked;
  }

  // The same chances for each lane at a tenth of the work, if none changes with a chance above
  // 2^scale / 64. Only 2^scale lanes of each word, at a random place, get a chance to, which is
  // that much higher. So each lane's own path is as it should be, but a word's lanes are not
  // independent.
  void toss_few(const Chances& chances, int scale, Vector& bits) {
    constexpr int kPlaceBits = 6;
    const Vector if_clear = part_.of(chances.if_clear);
    const Vector if_set = ~part_.of(chances.if_set);
    Vector place{};
    for (int turn = 0; turn < 1 << scale; ++turn) {
      Vector coins;
      draw(coins);
      place = (turn == 0 ? coins : place + 1) % kWordLanes;
      const Vector is_set = -(bits >> place & 1);
      const Vector chance = (is_set & if_set) | (~is_set & if_clear);
      bits ^= ((coins >> kPlaceBits << scale) - chance) >> 63 << place;
    }
  }

 private:
  void draw(Vector& coins) {
    coins = a_ + b_ + (count_ += 1);
    a_ = b_ ^ (b_ >> 11);
    b_ = c_ + (c_ << 3);
    c_ = (c_ << 24 | c_ >> 40) + coins;
  }

  void toss_late(const Vector& open, const Vector& bits, const Vector& if_clear,
                 const Vector& if_set, Vector& picked) {
#pragma GCC unroll 8
    for (std::size_t word = 0; word < Part::kWords; ++word) {
      for (std::uint64_t lanes = open[word]; lanes != 0; lanes &= lanes - 1) {
        const std::uint64_t lane = lanes & -lanes;
        const std::uint64_t chance = (bits[word] & lane) != 0 ? if_set[word] : if_clear[word];
        if (late_[word].next() < chance) picked[word] |= lane;
      }
    }
  }

  Vector a_{}, b_{}, c_{}, count_{};
  Part part_;
  std::vector<Random> late_;
};

}  // namespace layercast::inline planner
