// AVX-512 with GFNI. Multiplying by a constant is linear over GF(2), so it is an 8 by 8 matrix of
// bits, which one instruction applies to 64 bytes.
#pragma once

#include <immintrin.h>

#define LAYERCAST_TARGET [[gnu::target("gfni,avx512f,avx512bw,avx512dq,avx512vbmi2,popcnt")]]
#include "core/field/gf256.h"
#include "core/field/kernels/vector_loops.h"

namespace layercast::inline field {

// The matrix of a linear map of bytes. Its byte 7 - i selects the input bits whose sum is output
// bit i.
constexpr std::uint64_t matrix_of(const auto& map) {
  std::uint64_t matrix = 0;
  for (unsigned in = 0; in < 8; ++in) {
    const std::uint64_t image = map(1 << in);
    for (unsigned out = 0; out < 8; ++out) matrix |= (image >> out & 1) << (8 * (7 - out) + in);
  }
  return matrix;
}

inline constexpr std::array<std::uint64_t, 256> kFactorMatrices = [] {
  std::array<std::uint64_t, 256> matrices{};
  for (unsigned factor = 0; factor < matrices.size(); ++factor) {
    matrices[factor] = matrix_of([=](std::uint8_t byte) { return gf256::product(factor, byte); });
  }
  return matrices;
}();

struct Gfni {
  using Vector [[gnu::vector_size(64)]] = std::uint64_t;
  using Operand = __m512i;
  using Factor = __m512i;
  static constexpr std::size_t kTileRows = 8;
  static constexpr std::size_t kRowVectors = 16;
  static constexpr bool kPairsInputs = true;

  static constexpr std::size_t tile_vectors(std::size_t rows) {
    return rows == 1 ? 8 : rows <= 5 ? 4 : 2;
  }

  LAYERCAST_INLINE static Operand operand(Vector vector) { return Operand(vector); }

  LAYERCAST_INLINE static Factor factor(std::uint8_t byte) {
    return _mm512_set1_epi64(static_cast<std::int64_t>(kFactorMatrices[byte]));
  }

  LAYERCAST_INLINE static Vector times(Operand operand, Factor factor) {
    return Vector(_mm512_gf2p8affine_epi64_epi8(operand, factor, 0));
  }

  LAYERCAST_INLINE static Vector add(Vector a, Vector b, Vector c) {
    constexpr int kOddParity = 0x96;
    return Vector(_mm512_ternarylogic_epi64(__m512i(a), __m512i(b), __m512i(c), kOddParity));
  }

  LAYERCAST_INLINE static Vector held(Vector vector) {
    asm("" : "+v"(vector));
    return vector;
  }

  // Of 64 bytes, writes those picked and then zeros.
  LAYERCAST_INLINE static void pick(const std::uint8_t* from, std::uint64_t picked,
                                    std::uint8_t* to) {
    _mm512_storeu_si512(to,
                        _mm512_maskz_compress_epi8(picked, _mm512_maskz_loadu_epi8(picked, from)));
  }
};

}  // namespace layercast::inline field
