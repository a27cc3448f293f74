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
    for (std::size_t i = 0; i < packets.size(); ++i) {
      const PacketIn packet = packets[i];
      const PacketIn later = packets[std::min(i + kPacketsAhead, packets.size() - 1)] + at;
      __builtin_prefetch(later + last_line);
      for (std::size_t line = 0; line < last_line; line += kCacheLine) {
        __builtin_prefetch(later + line);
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
    Stripe lanes = load(state.lanes.data());
    std::size_t stripe = state.stripes_in_block;
    for (; lines > 0; --lines, base += kStripeBytes) {
      const Place* next = places.data();
      std::size_t left = places.size();
      if (stripe > 0 && stripe + left >= kBlockStripes) {
        const std::size_t count = kBlockStripes - stripe;
        absorb_some(base, next, count, &keys[std::exchange(stripe, 0)], lanes);
        scramble(keys.back(), lanes);
        next += count;
        left -= count;
      }
      for (; left >= kBlockStripes; left -= kBlockStripes, next += kBlockStripes) {
        absorb_block(base, next, keys.data(), lanes);
        scramble(keys.back(), lanes);
      }
      absorb_some(base, next, left, &keys[stripe], lanes);
      stripe += left;
    }
    state.stripes_in_block = stripe;
    LAYERCAST_UNROLL for (std::size_t v = 0; v < kVectors; ++v) {
      Loops::store(&state.lanes[v * state.lanes.size() / kVectors], lanes.part[v]);
    }
  }

 private:
  using Loops = VectorLoops<Isa>;
  using Vector = typename Isa::Vector;
  static constexpr std::size_t kWidth = sizeof(Vector);
  static constexpr std::size_t kVectors = kStripeBytes / kWidth;
  static constexpr std::size_t kSumVectors = 8;
  // Shuffled packets lie where the CPU cannot foresee.
  static constexpr std::size_t kPacketsAhead = 16;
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

  // What some stripes add to the lanes. It starts from zero, so it need not wait for them.
  struct Absorbed {
    Stripe products{};
    Stripe words{};

    LAYERCAST_INLINE void take(PacketIn bytes, const HashLanes& key) {
      const Stripe stripe = load(bytes);
      const Stripe keys = load(key.data());
      LAYERCAST_UNROLL for (std::size_t v = 0; v < kVectors; ++v) {
        const Vector part = Isa::held(stripe.part[v]);
        products.part[v] = Isa::held(products.part[v] + Isa::times_halves(part ^ keys.part[v]));
        words.part[v] = Isa::held(words.part[v] + part);
      }
    }

    // XXH3 adds each word to its neighbour's lane. One swap of their sum does the same.
    LAYERCAST_INLINE void add_to(Stripe& lanes) const {
      LAYERCAST_UNROLL for (std::size_t v = 0; v < kVectors; ++v) {
        lanes.part[v] += Isa::held(products.part[v] + Isa::swap_pairs(words.part[v]));
      }
    }
  };

  LAYERCAST_INLINE static void absorb_some(PacketIn base, const Place* places, std::size_t count,
                                           const HashLanes* keys, Stripe& lanes) {
    Absorbed sum;
    for (std::size_t i = 0; i < count; ++i) sum.take(base + places[i], keys[i]);
    sum.add_to(lanes);
  }

  LAYERCAST_INLINE static void absorb_block(PacketIn base, const Place* places,
                                            const HashLanes* keys, Stripe& lanes) {
    // Keys that the registers cannot hold would be copied to the stack in every call.
    if constexpr (kVectors > 1) asm volatile("" : "+r"(keys));
    Absorbed sum;
    LAYERCAST_UNROLL for (std::size_t i = 0; i < kBlockStripes; i += 2) {
      const auto [first, second] = two_strips(base, places + i);
      sum.take(first, keys[i]);
      sum.take(second, keys[i + 1]);
    }
    sum.add_to(lanes);
  }

  LAYERCAST_INLINE static void scramble(const HashLanes& key, Stripe& lanes) {
    const Stripe keys = load(key.data());
    LAYERCAST_UNROLL for (std::size_t v = 0; v < kVectors; ++v) {
      const Vector mixed = Isa::add(lanes.part[v], lanes.part[v] >> 47, keys.part[v]);
      lanes.part[v] = Isa::times_small(mixed, kScramblePrime);
    }
  }
};

}  // namespace layercast::inline field
