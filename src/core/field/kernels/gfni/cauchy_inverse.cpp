// GFNI multiplies and inverts whole vectors of elements, but only modulo the polynomial of AES. The
// two fields are isomorphic, so the formula of cauchy.h is worked out there and mapped back.
#include "core/field/kernels/gfni/cauchy_inverse.h"

#ifdef __x86_64__

#include <algorithm>

#include "core/field/kernels/gfni/gfni.h"

namespace layercast::inline field {
namespace {

constexpr std::size_t kPoints = 256;

// Our x becomes x + 1, which is a root of our polynomial in that field.
alignas(kCacheLine) constexpr auto kImages = [] {
  constexpr unsigned kAesPolynomial = 0x11b;
  std::array<std::uint8_t, kPoints> images{};
  for (unsigned exponent = 0, image = 1; exponent < gf256::kUnits; ++exponent) {
    images[gf256::kLog.power[exponent]] = image;
    image ^= image << 1 ^ ((image & 0x80) != 0 ? kAesPolynomial : 0);
  }
  return images;
}();

constexpr std::uint64_t kMapBack = matrix_of(
    [](std::uint8_t image) { return std::ranges::find(kImages, image) - kImages.begin(); });
constexpr std::uint64_t kIdentity = matrix_of([](std::uint8_t byte) { return byte; });

LAYERCAST_INLINE __m512i everywhere(std::size_t point) {
  return _mm512_set1_epi8(static_cast<char>(kImages[point]));
}

// Leaves out the factors that are zero.
LAYERCAST_INLINE __m512i times(__m512i product, __m512i factors) {
  return _mm512_mask_gf2p8mul_epi8(product, _mm512_test_epi8_mask(factors, factors), product,
                                   factors);
}

LAYERCAST_INLINE __m512i over(__m512i above, __m512i below) {
  const __m512i inverse = _mm512_gf2p8affineinv_epi64_epi8(below, _mm512_set1_epi64(kIdentity), 0);
  return _mm512_gf2p8mul_epi8(above, inverse);
}

LAYERCAST_TARGET void invert(std::uint32_t size, std::span<const Substitution> substitutions,
                             std::span<const PacketOut> factors) {
  // For each place: the point and the weight of the packet at hand, and the weight of its own
  // packet.
  __m512i points[kPoints / kCacheLine];
  __m512i weights[kPoints / kCacheLine];
  alignas(kCacheLine) char own_weights[kPoints];
  const __m512i ones = _mm512_set1_epi8(1);
  for (std::size_t line = 0; line * kCacheLine < size; ++line) {
    const __m512i own = _mm512_load_si512(&kImages[line * kCacheLine]);
    __m512i at_hand = own;
    __m512i own_above = own ^ everywhere(size);
    __m512i own_below = ones;
    for (const auto [place, row] : substitutions) {
      const __mmask64 replaced = _mm512_cmpeq_epi8_mask(own, everywhere(place));
      at_hand = _mm512_mask_mov_epi8(at_hand, replaced, everywhere(size + row));
      own_above = times(own_above, own ^ everywhere(place));
      own_below = _mm512_gf2p8mul_epi8(own_below, own ^ everywhere(size + row));
    }
    // A source packet's weight is its own. A row's has another scale.
    __m512i above = everywhere(size);
    __m512i below = at_hand;
    for (const auto [place, row] : substitutions) {
      above = _mm512_gf2p8mul_epi8(above, at_hand ^ everywhere(place));
      below = times(below, at_hand ^ everywhere(size + row));
    }
    const __m512i own_weight = over(own_above, own_below);
    _mm512_store_si512(&own_weights[line * kCacheLine], own_weight);
    points[line] = at_hand;
    weights[line] =
        _mm512_mask_mov_epi8(over(above, below), _mm512_cmpeq_epi8_mask(own, at_hand), own_weight);
  }
  for (std::size_t line = 0; line * kCacheLine < size; ++line) {
    for (std::size_t i = 0; i < factors.size(); ++i) {
      const std::size_t lost = substitutions[i].place;
      const __m512i below = _mm512_gf2p8mul_epi8(points[line] ^ everywhere(lost),
                                                 _mm512_set1_epi8(own_weights[lost]));
      _mm512_store_si512(
          factors[i] + line * kCacheLine,
          __m512i(Gfni::times(over(weights[line], below), _mm512_set1_epi64(kMapBack))));
    }
  }
}

}  // namespace

void invert_cauchy_with_gfni(std::uint32_t size, std::span<const Substitution> substitutions,
                             std::span<const PacketOut> factors) {
  invert(size, substitutions, factors);
}

}  // namespace layercast::inline field

#endif
