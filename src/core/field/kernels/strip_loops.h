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
                                    std::size_t count, PacketOut out) {
    const Reader reader(packets, at, count);
    for (std::size_t i = 0; i < packets.size(); ++i, out += kStripBytes) {
      const PacketIn strip = reader.strip(i);
      store(out, reader.template stripe<true>(strip, 0));
      store(out + kStripeBytes, reader.template stripe<true>(strip, 1));
    }
  }

  LAYERCAST_TARGET static void add(PacketOut base, Sums sums) { Adder(base, sums).finish(); }

  // Hashing waits for the vector units, and adding for its loads. So they take turns, a strip and
  // two terms at a time, and the CPU overlaps them. Without `__restrict`, a sum's store would keep
  // the keys out of the registers.
  LAYERCAST_TARGET static void hash(PacketOut base, std::span<const Place> strips,
                                    const HashKeys& __restrict keys, HashLanes& lanes,
                                    Sums meanwhile) {
    Stripe sums = load(lanes.data());
    Adder adder(base, meanwhile);
    const Place* next = strips.data();
    const Place* const end = next + strips.size();
    for (; next != end && !adder.is_done(); next += kBlockStrips) {
      hash_block<true>(base, next, keys.data(), sums, adder);
    }
    for (; next != end; next += kBlockStrips)
      hash_block<false>(base, next, keys.data(), sums, adder);
    adder.finish();
    store(lanes.data(), sums);
  }

  LAYERCAST_TARGET static void hash_packets(std::span<const PacketIn> packets, std::size_t at,
                                            std::size_t count, const HashKeys& keys,
                                            HashLanes& lanes) {
    const Reader reader(packets, at, count);
    Stripe sums = load(lanes.data());
    for (std::size_t first = 0; first < packets.size(); first += kBlockStrips) {
      if (count < kStripBytes) {
        hash_block<true>(reader, first, keys.data(), sums);
      } else {
        hash_block<false>(reader, first, keys.data(), sums);
      }
    }
    store(lanes.data(), sums);
  }

 private:
  using Loops = VectorLoops<Isa>;
  using Vector = typename Isa::Vector;
  static constexpr std::size_t kWidth = sizeof(Vector);
  static constexpr std::size_t kVectors = kStripeBytes / kWidth;
  static constexpr std::size_t kStripVectors = kStripBytes / kWidth;
  // Packets lie too far apart for the CPU to fetch them ahead by itself.
  static constexpr std::size_t kPacketsAhead = 24;
  static constexpr std::uint32_t kScramblePrime = 0x9e3779b1;

  struct Stripe {
    Vector part[kVectors];
  };

  // Reads `count` bytes from `at` of each packet where it lies, and zeros after those.
  class Reader {
   public:
    LAYERCAST_INLINE Reader(std::span<const PacketIn> packets, std::size_t at, std::size_t count)
        : packets_(packets), at_(at), last_line_(count > kCacheLine ? kCacheLine : 0) {
      std::fill_n(kept_, count, 0xff);
    }

    LAYERCAST_INLINE PacketIn strip(std::size_t packet) const {
      static constexpr std::uint8_t kZeros[kStripBytes] = {};
      const PacketIn later = packets_[std::min(packet + kPacketsAhead, packets_.size() - 1)] + at_;
      __builtin_prefetch(later);
      __builtin_prefetch(later + last_line_);
      return packet < packets_.size() ? packets_[packet] + at_ : kZeros;
    }

    template <bool kMayBeShort>
    LAYERCAST_INLINE Stripe stripe(PacketIn strip, std::size_t line) const {
      if constexpr (!kMayBeShort) return load(strip + line * kCacheLine);
      Stripe bytes = load(strip + line * last_line_);
      const Stripe kept = load(kept_ + line * kCacheLine);
      LAYERCAST_UNROLL for (std::size_t v = 0; v < kVectors; ++v) bytes.part[v] &= kept.part[v];
      return bytes;
    }

   private:
    std::span<const PacketIn> packets_;
    std::size_t at_;
    std::size_t last_line_;  // A packet may end with the strip's first line.
    alignas(kCacheLine) std::uint8_t kept_[kStripBytes] = {};
  };

  // One load for both places, since theirs compete with the strips'.
  LAYERCAST_INLINE static std::array<std::ptrdiff_t, 2> load_places(const void* from) {
    std::int64_t both = 0;
    std::memcpy(&both, from, sizeof both);
    asm("" : "+r"(both));
    return {static_cast<Place>(both), both >> 32};
  }

  // Runs a program of sums, a pair of terms at a time.
  class Adder {
   public:
    LAYERCAST_INLINE Adder(PacketOut base, Sums sums)
        : base_(base), next_(sums.data()), end_(next_ + sums.size()) {
      begin_sum();
    }

    LAYERCAST_INLINE bool is_done() const { return sum_end_ == nullptr; }

    // Once it is done, a block's worth of further steps do nothing.
    LAYERCAST_INLINE void step() {
      const auto [first, second] = load_places(next_++);
      LAYERCAST_UNROLL for (std::size_t v = 0; v < kStripVectors; ++v) {
        sum_[v] = Isa::add(sum_[v], Loops::load(base_ + first + v * kWidth),
                           Loops::load(base_ + second + v * kWidth));
      }
      if (next_ == sum_end_) [[unlikely]] {
        LAYERCAST_UNROLL for (std::size_t v = 0; v < kStripVectors; ++v) {
          Loops::store(output_ + v * kWidth, sum_[v]);
          sum_[v] = Vector{};
        }
        begin_sum();
      }
    }

    LAYERCAST_INLINE void finish() {
      while (!is_done()) step();
    }

   private:
    LAYERCAST_INLINE void begin_sum() {
      static constexpr std::array<Pair, kBlockStrips> kIdle{};
      if (next_ == end_) [[unlikely]] {
        next_ = kIdle.data();
        sum_end_ = nullptr;
      } else {
        const auto [pairs, output] = load_places(next_++);
        sum_end_ = next_ + pairs;
        output_ = base_ + output;
      }
    }

    const PacketOut base_;
    const Pair* next_;
    const Pair* const end_;
    const Pair* sum_end_ = nullptr;
    PacketOut output_ = nullptr;
    Vector sum_[kStripVectors] = {};
  };

  template <bool kAdds>
  LAYERCAST_INLINE static void hash_block(PacketIn base, const Place* strips, const HashLanes* keys,
                                          Stripe& sums, Adder& adder) {
    // Keys that the registers cannot hold would be copied to the stack in every call.
    if constexpr (kVectors > 1) asm volatile("" : "+r"(keys));
    Stripe words{};
    LAYERCAST_UNROLL for (std::size_t i = 0; i < kBlockStrips; i += 2) {
      LAYERCAST_UNROLL for (const std::ptrdiff_t place : load_places(strips + i)) {
        absorb(load(base + place), *keys++, sums, words);
        absorb(load(base + place + kStripeBytes), *keys++, sums, words);
        if constexpr (kAdds) adder.step();
      }
    }
    scramble(*keys, sums, words);
  }

  template <bool kMayBeShort>
  LAYERCAST_INLINE static void hash_block(const Reader& reader, std::size_t first,
                                          const HashLanes* keys, Stripe& sums) {
    if constexpr (kVectors > 1) asm volatile("" : "+r"(keys));
    Stripe words{};
    LAYERCAST_UNROLL for (std::size_t i = 0; i < kBlockStrips; ++i) {
      const PacketIn strip = reader.strip(first + i);
      absorb(reader.template stripe<kMayBeShort>(strip, 0), *keys++, sums, words);
      absorb(reader.template stripe<kMayBeShort>(strip, 1), *keys++, sums, words);
    }
    scramble(*keys, sums, words);
  }

  LAYERCAST_INLINE static void store(void* to, const Stripe& stripe) {
    LAYERCAST_UNROLL for (std::size_t v = 0; v < kVectors; ++v) {
      Loops::store(static_cast<std::uint8_t*>(to) + v * kWidth, stripe.part[v]);
    }
  }

  LAYERCAST_INLINE static Stripe load(const void* from) {
    Stripe stripe;
    LAYERCAST_UNROLL for (std::size_t v = 0; v < kVectors; ++v) {
      stripe.part[v] = Loops::load(static_cast<const std::uint8_t*>(from) + v * kWidth);
    }
    return stripe;
  }

  LAYERCAST_INLINE static void absorb(const Stripe& stripe, const HashLanes& key, Stripe& sums,
                                      Stripe& words) {
    const Stripe keys = load(key.data());
    LAYERCAST_UNROLL for (std::size_t v = 0; v < kVectors; ++v) {
      const Vector part = Isa::held(stripe.part[v]);
      sums.part[v] = Isa::held(sums.part[v] + Isa::times_halves(part ^ keys.part[v]));
      words.part[v] = Isa::held(words.part[v] + part);
    }
  }

  // XXH3 adds each word to its neighbour's lane. One swap of their sum does the same.
  LAYERCAST_INLINE static void scramble(const HashLanes& key, Stripe& sums, const Stripe& words) {
    const Stripe keys = load(key.data());
    LAYERCAST_UNROLL for (std::size_t v = 0; v < kVectors; ++v) {
      const Vector sum = sums.part[v] + Isa::swap_pairs(words.part[v]);
      const Vector mixed = Isa::add(sum, sum >> 47, keys.part[v]);
      sums.part[v] = Isa::times_small(mixed, kScramblePrime);
    }
  }
};

}  // namespace layercast::inline field
