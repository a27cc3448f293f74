// XXH3's loop over long inputs (the xxHash specification, "XXH3 algorithm description"), reading
// straight from scattered packets. Besides what vector_loops.h needs, `Isa` gives:
//
//   times_halves(vector)   in each word, its low 32 bits times its high 32 bits
//   times_small(vector, factor)   each word times a factor of 32 bits
//   swap_pairs(vector)     words 0 and 1 swapped, 2 and 3, and so on
//   join(end, count, next, stripe)   the `count` bytes before `end`, then the start of `next`
#pragma once

#include <algorithm>

#include "core/field/kernels/vector_loops.h"

namespace layercast::inline field {

template <typename Isa>
class HashLoop {
 public:
  LAYERCAST_TARGET static void hash(const HashJob& job, HashLanes& lanes) {
    Stripe keys[kBlockStripes + 1];
    LAYERCAST_UNROLL for (std::size_t i = 0; i <= kBlockStripes; ++i) {
      keys[i] = load(job.secret + i * kKeyStep);
    }
    Reader reader(job);
    Stripe sums = load(lanes.data());
    for (std::size_t block = 0; block < job.stripes / kBlockStripes; ++block) {
      Stripe words{};
      LAYERCAST_UNROLL for (std::size_t i = 0; i < kBlockStripes; ++i) {
        absorb(reader.next(), keys[i], sums, words);
      }
      add_to_neighbours(words, sums);
      scramble(keys[kBlockStripes], sums);
    }
    Stripe words{};
    for (std::size_t i = 0; i < job.stripes % kBlockStripes; ++i) {
      absorb(reader.next(), load(job.secret + i * kKeyStep), sums, words);
    }
    add_to_neighbours(words, sums);
    LAYERCAST_UNROLL for (std::size_t v = 0; v < kVectors; ++v) {
      Loops::store(&lanes[v * lanes.size() / kVectors], sums.part[v]);
    }
  }

 private:
  using Loops = VectorLoops<Isa>;
  using Vector = typename Isa::Vector;
  static constexpr std::size_t kVectors = kStripeBytes / sizeof(Vector);
  static constexpr std::size_t kKeyStep = 8;
  static constexpr std::uint32_t kScramblePrime = 0x9e3779b1;

  struct Stripe {
    Vector part[kVectors];
  };

  // Hands out the stripes in order. The CPU cannot guess where the packets to come lie, so each
  // read also fetches the same place in a later packet.
  class Reader {
   public:
    LAYERCAST_INLINE explicit Reader(const HashJob& job)
        : packet_(job.packets.data()), last_(&job.packets.back()), bytes_(job.packet_bytes) {
      enter(job.offset);
    }

    LAYERCAST_INLINE Stripe next() {
      __builtin_prefetch(ahead_ + at_);
      if (at_ <= -kStep) [[likely]] {
        const Stripe stripe = load(end_ + at_);
        at_ += kStep;
        return stripe;
      }
      Stripe stripe;
      Isa::join(end_, -at_, *++packet_, stripe.part);
      enter(at_ + kStep);
      return stripe;
    }

   private:
    static constexpr std::ptrdiff_t kStep = kStripeBytes;
    static constexpr std::ptrdiff_t kPacketsAhead = 2;

    LAYERCAST_INLINE void enter(std::ptrdiff_t offset) {
      end_ = *packet_ + bytes_;
      ahead_ = packet_[std::min(kPacketsAhead, last_ - packet_)] + bytes_;
      at_ = offset - bytes_;
    }

    const PacketIn* packet_;
    const PacketIn* last_;
    std::ptrdiff_t bytes_;
    PacketIn end_ = nullptr;
    PacketIn ahead_ = nullptr;  // The end of the later packet.
    std::ptrdiff_t at_ = 0;     // Counted from the end, so never above zero.
  };

  LAYERCAST_INLINE static Stripe load(const void* from) {
    Stripe stripe;
    LAYERCAST_UNROLL for (std::size_t v = 0; v < kVectors; ++v) {
      stripe.part[v] = Loops::load(static_cast<const std::uint8_t*>(from) + v * sizeof(Vector));
    }
    return stripe;
  }

  LAYERCAST_INLINE static void absorb(const Stripe& stripe, const Stripe& key, Stripe& sums,
                                      Stripe& words) {
    LAYERCAST_UNROLL for (std::size_t v = 0; v < kVectors; ++v) {
      sums.part[v] += Isa::times_halves(stripe.part[v] ^ key.part[v]);
      words.part[v] += stripe.part[v];
    }
  }

  // XXH3 adds each word to its neighbour's lane. One swap of their sum does the same.
  LAYERCAST_INLINE static void add_to_neighbours(const Stripe& words, Stripe& sums) {
    LAYERCAST_UNROLL for (std::size_t v = 0; v < kVectors; ++v) {
      sums.part[v] += Isa::swap_pairs(words.part[v]);
    }
  }

  LAYERCAST_INLINE static void scramble(const Stripe& key, Stripe& sums) {
    LAYERCAST_UNROLL for (std::size_t v = 0; v < kVectors; ++v) {
      const Vector mixed = Isa::add(sums.part[v], sums.part[v] >> 47, key.part[v]);
      sums.part[v] = Isa::times_small(mixed, kScramblePrime);
    }
  }
};

// A join() without masked loads. It is slow, as its load must wait for both stores to finish.
LAYERCAST_INLINE static void join_in_memory(const std::uint8_t* end, std::size_t count,
                                            const std::uint8_t* next, void* stripe) {
  alignas(kCacheLine) std::uint8_t both[2 * kCacheLine];
  std::memcpy(both, end - kCacheLine, kCacheLine);
  std::memcpy(both + kCacheLine, next, kCacheLine);
  std::memcpy(stripe, both + kCacheLine - count, kCacheLine);
}

}  // namespace layercast::inline field
