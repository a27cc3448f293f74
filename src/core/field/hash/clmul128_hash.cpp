// PCLMULQDQ.
#ifdef __x86_64__

#include <immintrin.h>

#define LAYERCAST_TARGET [[gnu::target("pclmul")]]
#include "core/field/hash/hash_loop.h"

namespace layercast::inline field {
namespace {

struct Clmul128 {
  using Vector [[gnu::vector_size(16)]] = std::uint64_t;

  LAYERCAST_INLINE static Vector in_each_lane(const HashLane& lane) {
    return Vector{lane[0], lane[1]};
  }

  template <int kOfA, int kOfB>
  LAYERCAST_INLINE static Vector times(Vector a, Vector b) {
    return Vector(_mm_clmulepi64_si128(__m128i(a), __m128i(b), kOfA | kOfB << 4));
  }
};

}  // namespace

extern constexpr LineHash kClmul128Hash = HashLoop<Clmul128>::named("clmul128");

}  // namespace layercast::inline field

#endif
