// VPCLMULQDQ with AVX-512.
#ifdef __x86_64__

#include <immintrin.h>

#define LAYERCAST_TARGET [[gnu::target("avx512f,vpclmulqdq")]]
#include "core/field/hash/hash_loop.h"

namespace layercast::inline field {
namespace {

struct Clmul512 {
  using Vector [[gnu::vector_size(64)]] = std::uint64_t;

  LAYERCAST_INLINE static Vector in_each_lane(const HashLane& lane) {
    return Vector(_mm512_maskz_broadcast_i32x4(
        0xffff, _mm_loadu_si128(reinterpret_cast<const __m128i*>(&lane))));
  }

  template <int kOfA, int kOfB>
  LAYERCAST_INLINE static Vector times(Vector a, Vector b) {
    return Vector(_mm512_clmulepi64_epi128(__m512i(a), __m512i(b), kOfA | kOfB << 4));
  }
};

}  // namespace

extern constexpr LineHash kClmul512Hash = HashLoop<Clmul512>::named("clmul512");

}  // namespace layercast::inline field

#endif
