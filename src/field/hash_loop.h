// XXH3's loop over long inputs (the xxHash specification, "XXH3 algorithm description"), reading
// straight from scattered packets. Besides what vector_loops.h needs, `Isa` gives:
//
//   times_halves(vector)   in each word, its low 32 bits times its high 32 bits
//   swap_pairs(vector)     words 0 and 1 swapped, 2 and 3, and so on
//   join(end, count, next, stripe)   the `count` bytes before `end`, then the start of `next`
#pragma once

#include <algorithm>

#include "field/vector_loops.h"

namespace layercast {

template <typename Isa>
class HashLoop {
 public:
  LAYERCAST_TARGET static void hash(const HashJob& job, HashLanes& lanes) {
    HashLoop loop(job.secret, lanes);
    std::size_t left = job.stripes;
    std::size_t at = 0;
    for (const PacketIn* packet = job.packets; left > 0; ++packet) {
      const std::size_t inside = std::min((job.packet_bytes - at) / kStripe, left);
      left -= inside;
      for (const std::size_t end = at + inside * kStripe; at < end; at += kStripe) {
        loop.absorb(*packet + at);
      }
      const std::size_t tail = job.packet_bytes - at;
      at = 0;
      if (tail == 0 || left == 0) continue;
      Vector stripe[kVectors];
      Isa::join(packet[0] + job.packet_bytes, tail, packet[1], stripe);
      loop.absorb(reinterpret_cast<const std::uint8_t*>(stripe));
      at = kStripe - tail;
      --left;
    }
    loop.finish(lanes);
  }

 private:
  using Loops = VectorLoops<Isa>;
  using Vector = typename Isa::Vector;
  static constexpr std::size_t kStripe = 64;
  static constexpr std::size_t kVectors = kStripe / sizeof(Vector);
  static constexpr std::size_t kKeyStep = 8;
  static constexpr std::size_t kBlockStripes = 16;
  static constexpr std::uint64_t kScramblePrime = 0x9e3779b1;

  LAYERCAST_INLINE HashLoop(const std::uint8_t* secret, const HashLanes& lanes)
      : key_(secret), scramble_key_(secret + kBlockStripes * kKeyStep) {
    std::memcpy(products_, lanes.data(), kStripe);
  }

  LAYERCAST_INLINE void absorb(const std::uint8_t* stripe) {
    LAYERCAST_UNROLL for (std::size_t v = 0; v < kVectors; ++v) {
      const Vector words = Loops::load(stripe + v * sizeof(Vector));
      products_[v] += Isa::times_halves(words ^ Loops::load(key_ + v * sizeof(Vector)));
      words_[v] += words;
    }
    key_ += kKeyStep;
    if (key_ == scramble_key_) scramble();
  }

  LAYERCAST_INLINE void scramble() {
    LAYERCAST_UNROLL for (std::size_t v = 0; v < kVectors; ++v) {
      const Vector sum = take_sum(v);
      products_[v] =
          Isa::add(sum, sum >> 47, Loops::load(key_ + v * sizeof(Vector))) * kScramblePrime;
    }
    key_ -= kBlockStripes * kKeyStep;
  }

  LAYERCAST_INLINE void finish(HashLanes& lanes) {
    LAYERCAST_UNROLL for (std::size_t v = 0; v < kVectors; ++v) {
      Loops::store(&lanes[v * lanes.size() / kVectors], take_sum(v));
    }
  }

  // XXH3 adds each word to its neighbour's lane. One swap of their sum does the same.
  LAYERCAST_INLINE Vector take_sum(std::size_t v) {
    const Vector sum = products_[v] + Isa::swap_pairs(words_[v]);
    words_[v] = Vector{};
    return sum;
  }

  Vector products_[kVectors];
  Vector words_[kVectors] = {};
  const std::uint8_t* key_;
  const std::uint8_t* scramble_key_;
};

// A join() for instruction sets without masked loads.
LAYERCAST_INLINE static void join_in_memory(const std::uint8_t* end, std::size_t count,
                                            const std::uint8_t* next, void* stripe) {
  alignas(kCacheLine) std::uint8_t both[2 * kCacheLine];
  std::memcpy(both, end - kCacheLine, kCacheLine);
  std::memcpy(both + kCacheLine, next, kCacheLine);
  std::memcpy(stripe, both + kCacheLine - count, kCacheLine);
}

template <typename Isa>
constexpr Kernel make_kernel(std::string_view name) {
  using Loops = VectorLoops<Isa>;
  return {name, Loops::multiply, Loops::combine, Loops::add, Loops::eliminate, HashLoop<Isa>::hash};
}

}  // namespace layercast
