// The loops over strips: copying them, adding them, and XXH3's loop over long inputs (the xxHash
// specification, "XXH3 algorithm description"). Besides what vector_loops.h needs, `Isa` gives:
//
//   times_halves(vector)   in each word, its low 32 bits times its high 32 bits
//   times_small(vector, factor)   each word times a factor of 32 bits
//   swap_pairs(vector)     words 0 and 1 swapped, 2 and 3, and so on
//   held(vector)           the same, in a register: GCC may not load it twice or reorder its sums
#pragma once

#include <algorithm>

#include "core/field/kernels/vector_loops.h"

namespace layercast::inline field {

template <typename Isa>
class StripLoops {
 public:
  LAYERCAST_TARGET static void copy(std::span<const PacketIn> packets, std::size_t at,
                                    std::size_t count, PacketOut out, std::size_t width) {
    const std::size_t last_line = (count - 1) / kCacheLine * kCacheLine;
    alignas(kCacheLine) std::uint8_t kept_bytes[kCacheLine] = {};
    std::fill_n(kept_bytes, count - last_line, 0xff);
    const Stripe kept = load(kept_bytes);
    for (const PacketIn packet : packets) {
      for (std::size_t line = 0; line < last_line; line += kCacheLine) {
        LAYERCAST_UNROLL for (std::size_t v = 0; v < kCacheLine; v += kWidth) {
          Loops::store(out + line + v, Isa::held(Loops::load(packet + at + line + v)));
        }
      }
      const Stripe last = load(packet + at + last_line);
      LAYERCAST_UNROLL for (std::size_t v = 0; v < kVectors; ++v) {
        Loops::store(out + last_line + v * kWidth, last.part[v] & kept.part[v]);
      }
      out += width;
    }
  }

  LAYERCAST_TARGET static void add(PacketOut base, std::span<const Place> program,
                                   std::size_t terms, std::size_t lines) {
    static constexpr auto kByLines = []<std::size_t... kLess>(std::index_sequence<kLess...>) {
      return std::array{&add_lines<(kLess + 1) * kVectors>...};
    }
    (std::make_index_sequence<kSumVectors / kVectors>());
    for (; lines > kByLines.size(); lines -= kByLines.size()) {
      kByLines.back()(base, program, terms);
      base += kByLines.size() * kCacheLine;
    }
    kByLines[lines - 1](base, program, terms);
  }

  LAYERCAST_TARGET static void hash(PacketIn base, std::span<const Place> places, std::size_t lines,
                                    const HashKeys& keys, HashState& state) {
    for (std::size_t line = 0; line < lines; ++line) {
      hash_line(base + line * kStripeBytes, places, keys, state);
    }
  }

 private:
  LAYERCAST_INLINE static void hash_line(PacketIn base, std::span<const Place> places,
                                    const HashKeys& keys, HashState& state) {
    Stripe sums = load(state.lanes.data());
    Stripe words{};
    const Place* next = places.data();
    std::size_t left = places.size();
    std::size_t stripe = state.stripes_in_block;
    if (stripe > 0 && stripe + left >= kBlockStripes) {
      left -= kBlockStripes - stripe;
      for (; stripe < kBlockStripes; ++stripe) absorb(base + *next++, keys[stripe], sums, words);
      scramble(keys.back(), sums, words);
      stripe = 0;
    }
    for (; left >= kBlockStripes; left -= kBlockStripes) {
      // Keys that the registers cannot hold would be copied to the stack in every call.
      const HashLanes* key = keys.data();
      if constexpr (kVectors > 1) asm volatile("" : "+r"(key));
      LAYERCAST_UNROLL for (std::size_t i = 0; i < kBlockStripes; ++i) {
        absorb(base + *next++, key[i], sums, words);
      }
      scramble(keys.back(), sums, words);
    }
    for (; left > 0; --left) absorb(base + *next++, keys[stripe++], sums, words);
    add_to_neighbours(words, sums);
    state.stripes_in_block = stripe;
    LAYERCAST_UNROLL for (std::size_t v = 0; v < kVectors; ++v) {
      Loops::store(&state.lanes[v * state.lanes.size() / kVectors], sums.part[v]);
    }
  }

  using Loops = VectorLoops<Isa>;
  using Vector = typename Isa::Vector;
  static constexpr std::size_t kWidth = sizeof(Vector);
  static constexpr std::size_t kVectors = kStripeBytes / kWidth;
  static constexpr std::size_t kSumVectors = 8;
  static constexpr std::uint32_t kScramblePrime = 0x9e3779b1;

  struct Stripe {
    Vector part[kVectors];
  };

  LAYERCAST_INLINE static Stripe load(const void* from) {
    Stripe stripe;
    LAYERCAST_UNROLL for (std::size_t v = 0; v < kVectors; ++v) {
      stripe.part[v] = Loops::load(static_cast<const std::uint8_t*>(from) + v * kWidth);
    }
    return stripe;
  }

  // One load for two places, since theirs compete with the strips'.
  LAYERCAST_INLINE static std::array<PacketIn, 2> two_strips(PacketIn base, const Place* places) {
    std::int64_t both = 0;
    std::memcpy(&both, places, sizeof both);
    asm("" : "+r"(both));
    return {base + static_cast<Place>(both), base + (both >> 32)};
  }

  template <std::size_t kCount>
  LAYERCAST_TARGET static void add_lines(PacketOut base, std::span<const Place> program,
                                         std::size_t terms) {
    for (const Place *next = program.data(), *end = next + program.size(); next != end; ++next) {
      const Place* const output = next + terms;
      Vector sums[kCount];
      if (terms % 2 != 0) {
        const PacketIn input = base + *next++;
        LAYERCAST_UNROLL for (std::size_t v = 0; v < kCount; ++v) {
          sums[v] = Isa::held(Loops::load(input + v * kWidth));
        }
      } else {
        const auto [first, second] = two_strips(base, next);
        next += 2;
        LAYERCAST_UNROLL for (std::size_t v = 0; v < kCount; ++v) {
          sums[v] = Loops::load(first + v * kWidth) ^ Loops::load(second + v * kWidth);
        }
      }
      for (; next != output; next += 2) {
        const auto [first, second] = two_strips(base, next);
        LAYERCAST_UNROLL for (std::size_t v = 0; v < kCount; ++v) {
          sums[v] =
              Isa::add(sums[v], Loops::load(first + v * kWidth), Loops::load(second + v * kWidth));
        }
      }
      const PacketOut to = base + *output;
      LAYERCAST_UNROLL for (std::size_t v = 0; v < kCount; ++v) {
        Loops::store(to + v * kWidth, sums[v]);
      }
    }
  }

  LAYERCAST_INLINE static void absorb(PacketIn bytes, const HashLanes& key, Stripe& sums,
                                      Stripe& words) {
    const Stripe stripe = load(bytes);
    const Stripe keys = load(key.data());
    LAYERCAST_UNROLL for (std::size_t v = 0; v < kVectors; ++v) {
      const Vector part = Isa::held(stripe.part[v]);
      sums.part[v] = Isa::held(sums.part[v] + Isa::times_halves(part ^ keys.part[v]));
      words.part[v] = Isa::held(words.part[v] + part);
    }
  }

  // XXH3 adds each word to its neighbour's lane. One swap of their sum does the same.
  LAYERCAST_INLINE static void add_to_neighbours(Stripe& words, Stripe& sums) {
    LAYERCAST_UNROLL for (std::size_t v = 0; v < kVectors; ++v) {
      sums.part[v] += Isa::swap_pairs(words.part[v]);
    }
    words = {};
  }

  LAYERCAST_INLINE static void scramble(const HashLanes& key, Stripe& sums, Stripe& words) {
    add_to_neighbours(words, sums);
    const Stripe keys = load(key.data());
    LAYERCAST_UNROLL for (std::size_t v = 0; v < kVectors; ++v) {
      const Vector mixed = Isa::add(sums.part[v], sums.part[v] >> 47, keys.part[v]);
      sums.part[v] = Isa::times_small(mixed, kScramblePrime);
    }
  }
};

}  // namespace layercast::inline field
