#ifdef __x86_64__

#include <immintrin.h>

#define LAYERCAST_TARGET [[gnu::target("avx2,bmi,bmi2,popcnt")]]
#include "core/field/kernels/small_solver.h"

namespace layercast::inline field {
namespace {

struct Lanes {
  using Half [[gnu::vector_size(32)]] = std::int8_t;
  using Words [[gnu::vector_size(32), gnu::may_alias]] = std::int32_t;
  struct Bytes {
    Half low;
    Half high;
  };

  // All ones in each byte whose bit is set, of the four bytes of `bits` from `first`.
  LAYERCAST_INLINE static Half spread(__m256i bits, long long first) {
    constexpr long long kEach = 0x0101010101010101;
    const Half own = Half(_mm256_set1_epi64x(0x8040201008040201));
    const __m256i from = _mm256_setr_epi64x(first * kEach, (first + 1) * kEach, (first + 2) * kEach,
                                            (first + 3) * kEach);
    return (Half(_mm256_shuffle_epi8(bits, from)) & own) == own;
  }

  LAYERCAST_INLINE static Bytes add_where(Bytes bytes, std::uint64_t bits, int x) {
    const __m256i all = _mm256_set1_epi64x(bits);
    const Half each = Half(_mm256_set1_epi8(x));
    return {Half(_mm256_add_epi8(__m256i(bytes.low), __m256i(spread(all, 0) & each))),
            Half(_mm256_add_epi8(__m256i(bytes.high), __m256i(spread(all, 4) & each)))};
  }

  LAYERCAST_INLINE static std::uint64_t equal(Bytes bytes, int x) {
    const Half each = Half(_mm256_set1_epi8(x));
    const std::uint32_t low = _mm256_movemask_epi8(__m256i(bytes.low == each));
    const std::uint32_t high = _mm256_movemask_epi8(__m256i(bytes.high == each));
    return std::uint64_t{high} << 32 | low;
  }

  LAYERCAST_INLINE static void xor_where(std::uint32_t* words, std::uint32_t bits,
                                         std::uint32_t x) {
    const Words all = Words(_mm256_set1_epi32(bits));
    LAYERCAST_UNROLL for (int v = 0; v < 4; ++v) {
      const Words shifts = Words{31, 30, 29, 28, 27, 26, 25, 24} - 8 * v;
      reinterpret_cast<Words*>(words)[v] ^=
          Words(_mm256_sllv_epi32(__m256i(all), __m256i(shifts))) >> 31 & static_cast<int>(x);
    }
  }

  LAYERCAST_INLINE static void xor_if(std::uint32_t* words, std::uint32_t bit, std::uint32_t x) {
    LAYERCAST_UNROLL for (int v = 0; v < 4; ++v) {
      Words& some = reinterpret_cast<Words*>(words)[v];
      some ^= ((some & static_cast<int>(bit)) != 0) & static_cast<int>(x);
    }
  }
};

}  // namespace

bool solve_with_avx2(SmallSystem& system) { return solve_small<Lanes>(system); }

}  // namespace layercast::inline field

#endif
