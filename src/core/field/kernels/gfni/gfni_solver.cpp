#ifdef __x86_64__

#include <immintrin.h>

#define LAYERCAST_TARGET [[gnu::target("avx512f,avx512bw,avx512dq,avx512vl,bmi,bmi2,popcnt")]]
#include "core/field/kernels/small_solver.h"

namespace layercast::inline field {
namespace {

struct Lanes {
  using Bytes [[gnu::vector_size(64)]] = long long;

  LAYERCAST_INLINE static Bytes add_where(Bytes bytes, std::uint64_t bits, int x) {
    return _mm512_mask_add_epi8(bytes, bits, bytes, _mm512_set1_epi8(x));
  }

  LAYERCAST_INLINE static std::uint64_t equal(Bytes bytes, int x) {
    return _mm512_cmpeq_epi8_mask(bytes, _mm512_set1_epi8(x));
  }

  LAYERCAST_INLINE static void xor_where(std::uint32_t* words, std::uint32_t bits,
                                         std::uint32_t x) {
    LAYERCAST_UNROLL for (int at = 0; at < 32; at += 16) {
      const __m512i old = _mm512_load_si512(words + at);
      _mm512_store_si512(words + at,
                         _mm512_mask_xor_epi32(old, bits >> at, old, _mm512_set1_epi32(x)));
    }
  }

  LAYERCAST_INLINE static void xor_if(std::uint32_t* words, std::uint32_t bit, std::uint32_t x) {
    LAYERCAST_UNROLL for (int at = 0; at < 32; at += 16) {
      const __m512i old = _mm512_load_si512(words + at);
      const __mmask16 has = _mm512_test_epi32_mask(old, _mm512_set1_epi32(bit));
      _mm512_store_si512(words + at, _mm512_mask_xor_epi32(old, has, old, _mm512_set1_epi32(x)));
    }
  }
};

}  // namespace

bool solve_with_avx512(SmallSystem& system) { return solve_small<Lanes>(system); }

}  // namespace layercast::inline field

#endif
