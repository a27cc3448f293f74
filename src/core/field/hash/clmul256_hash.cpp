// VPCLMULQDQ with AVX2.
#ifdef __x86_64__

#include <immintrin.h>

#define LAYERCAST_TARGET [[gnu::target("avx2,vpclmulqdq")]]
#include "core/field/hash/hash_loop.h"

namespace layercast::inline field {
namespace {

struct Clmul256 {
  using Vector [[gnu::vector_size(32)]] = std::uint64_t;

  LAYERCAST_INLINE static Vector in_each_lane(const HashLane& lane) {
    return Vector(
        _mm256_broadcastsi128_si256(_mm_loadu_si128(reinterpret_cast<const __m128i*>(&lane))));
  }

  template <int kOfA, int kOfB>
  LAYERCAST_INLINE static Vector times(Vector a, Vector b) {
    return Vector(_mm256_clmulepi64_epi128(__m256i(a), __m256i(b), kOfA | kOfB << 4));
  }
};

}  // namespace

extern constexpr LineHash kClmul256Hash = HashLoop<Clmul256>::named("clmul256");

}  // namespace layercast::inline field

#endif
