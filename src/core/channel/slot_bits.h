// Ways to draw a random bit for each slot at far less than a random number a slot. Slot i is bit
// i % 64 of word i / 64.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <numbers>
#include <span>

#include "core/base/portable_math.h"
#include "core/base/random.h"

namespace layercast::inline channel {

inline constexpr std::uint32_t kWordSlots = 64;
inline constexpr std::uint64_t kAllSlots = ~std::uint64_t{0};

using SlotWords = std::span<std::uint64_t>;

constexpr std::uint32_t words_for(std::uint32_t slots) {
  return (slots + kWordSlots - 1) / kWordSlots;
}

inline bool has_slot(std::span<const std::uint64_t> words, std::uint32_t slot) {
  return (words[slot / kWordSlots] >> (slot % kWordSlots) & 1) != 0;
}

// Calls `use(word, mask)` for the slots from `begin` up to, but not including, `end`.
void for_each_word(std::uint32_t begin, std::uint32_t end, const auto& use) {
  if (begin >= end) return;
  const std::uint32_t last = end - 1;
  std::uint64_t mask = kAllSlots << (begin % kWordSlots);
  for (std::uint32_t word = begin / kWordSlots; word < last / kWordSlots; ++word) {
    use(word, mask);
    mask = kAllSlots;
  }
  use(last / kWordSlots, mask & kAllSlots >> (kWordSlots - 1 - last % kWordSlots));
}

inline void set_slots(SlotWords words, std::uint32_t begin, std::uint32_t end) {
  for_each_word(begin, end, [&](std::size_t word, std::uint64_t mask) { words[word] |= mask; });
}

// Moves the bits under a mask to the low end of a word, in order. A bit must go down by the number
// of clear mask bits below it, and round i moves those in whose distance the binary digit i is set.
class BitPacker {
 public:
  explicit BitPacker(std::uint64_t mask) : mask_(mask) {
    for (int packed = 0; mask != 0; mask &= mask - 1, ++packed) {
      int place = std::countr_zero(mask);
      const int distance = place - packed;
      for (std::size_t round = 0; round < movers_.size(); ++round) {
        if ((distance >> round & 1) == 0) continue;
        movers_[round] |= std::uint64_t{1} << place;
        place -= 1 << round;
      }
    }
  }

  std::uint64_t pack(std::uint64_t word) const {
    word &= mask_;
    for (std::size_t round = 0; round < movers_.size(); ++round) {
      const std::uint64_t moving = word & movers_[round];
      word = (word ^ moving) | moving >> (1 << round);
    }
    return word;
  }

 private:
  std::uint64_t mask_;
  std::array<std::uint64_t, 6> movers_{};
};

// Keeps each set bit of `slots` with this chance, independently. Each slot compares a uniform
// number of its own with the chance, one binary digit at a time and all slots at once. A digit
// settles half of the slots that are still tied, so about 7 random words settle all 64.
inline std::uint64_t pick_slots(Random& random, std::uint64_t slots, double chance) {
  if (chance >= 1) return slots;
  std::uint64_t picked = 0;
  std::uint64_t tied = slots;
  auto digits = static_cast<std::uint64_t>(std::max(chance, 0.0) * 0x1p64);
  for (; tied != 0 && digits != 0; digits <<= 1) {
    const std::uint64_t settled = tied & random.next();
    picked |= settled & -(digits >> 63);
    tied ^= settled;
  }
  return picked;
}

// One word of a two-state chain. A slot is bad if its bit is set in `after_bad` and the slot
// before it is bad, or in `after_good` and that slot is good. Each round doubles how far back the
// two words look (a Kogge-Stone prefix scan), until both speak of the slot before the word.
inline std::uint64_t run_chain(std::uint64_t after_good, std::uint64_t after_bad, bool bad_before) {
  for (std::uint32_t reach = 1; reach < kWordSlots; reach *= 2) {
    const std::uint64_t differs = after_good ^ after_bad;
    const std::uint64_t earlier_after_bad = ~(~after_bad << reach);
    after_bad = after_good ^ (differs & earlier_after_bad);
    after_good ^= differs & after_good << reach;
  }
  return bad_before ? after_bad : after_good;
}

// Exponential with mean 1, and never 0.
inline double exponential(Random& random) {
  return -portable_log((static_cast<double>(random.next() >> 12) + 0.5) * 0x1p-52);
}

// The same to within 1e-9, with no call or branch. A uniform number is 2^n m with m near 1, and
// ln m = 2 atanh(s) for s = (m - 1) / (m + 1).
inline double quick_exponential(Random& random) {
  constexpr int kFractionBits = 52;
  constexpr auto kLeast = std::bit_cast<std::int64_t>(std::numbers::sqrt2 / 2);
  const auto whole = static_cast<std::int64_t>(random.next() >> 12);
  const auto bits = std::bit_cast<std::int64_t>((static_cast<double>(whole) + 0.5) * 0x1p-52);
  const std::int64_t n = (bits - kLeast) >> kFractionBits;
  const auto m = std::bit_cast<double>(bits - n * (std::int64_t{1} << kFractionBits));
  const double s = (m - 1) / (m + 1);
  const double q = s * s;
  const double series = (2 + q * (2.0 / 3)) + q * q * (2.0 / 5 + q * (2.0 / 7) + q * q * (2.0 / 9));
  return -(static_cast<double>(n) * std::numbers::ln2 + s * series);
}

// The number of trials up to and including the first success, which is infinite at chance 0.
class Geometric {
 public:
  // -log(1 - c) is at least c, which stands in where 1 - c rounds to 1.
  explicit Geometric(double chance)
      : scale_(1 / std::max(chance, -portable_log(std::max(1 - chance, 0.0)))) {}

  double draw(Random& random) const { return std::floor(exponential(random) * scale_) + 1; }

 private:
  double scale_;
};

}  // namespace layercast::inline channel
