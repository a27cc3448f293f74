// Any CPU. A word is split into five combs, each with every fifth bit. The integer product of two
// combs adds at most 13 bits in one position, so no carry reaches the next, and the lowest bit of
// each such sum is the carry-less product's.
#define LAYERCAST_TARGET
#include "core/field/hash/hash_loop.h"

namespace layercast::inline field {
namespace {

__extension__ using Wide = unsigned __int128;

constexpr int kCombs = 5;

constexpr Wide comb(int first) {
  Wide bits = 0;
  for (int bit = first; bit < 128; bit += kCombs) bits |= Wide{1} << bit;
  return bits;
}

constexpr std::array<Wide, kCombs> kComb{comb(0), comb(1), comb(2), comb(3), comb(4)};

Wide carryless_product(std::uint64_t a, std::uint64_t b) {
  Wide product = 0;
  LAYERCAST_UNROLL for (int out = 0; out < kCombs; ++out) {
    Wide sum = 0;
    LAYERCAST_UNROLL for (int in = 0; in < kCombs; ++in) {
      sum ^= (a & kComb[in]) * (b & kComb[(out + kCombs - in) % kCombs]);
    }
    product |= sum & kComb[out];
  }
  return product;
}

struct Plain {
  using Vector [[gnu::vector_size(16)]] = std::uint64_t;

  static Vector in_each_lane(const HashLane& lane) { return Vector{lane[0], lane[1]}; }

  template <int kOfA, int kOfB>
  static Vector times(Vector a, Vector b) {
    const Wide product = carryless_product(a[kOfA], b[kOfB]);
    return Vector{static_cast<std::uint64_t>(product), static_cast<std::uint64_t>(product >> 64)};
  }
};

}  // namespace

extern constexpr LineHash kPlainHash = HashLoop<Plain>::named("plain");

}  // namespace layercast::inline field
