#ifdef __x86_64__

#include "core/field/kernels/gfni/gfni.h"
#include "core/field/kernels/gfni/sliced_product.h"
#include "core/field/kernels/make_kernel.h"

namespace layercast::inline field {
namespace {

template <typename Method>
void multiply(const Product& product) {
  const std::size_t sliced = SlicedProduct<Method>::outputs_worth_slicing(product);
  SlicedProduct<Method>::multiply(product.for_outputs(0, sliced));
  VectorLoops<Gfni>::multiply(product.for_outputs(sliced, product.outputs.size() - sliced));
}

LAYERCAST_TARGET void pick(const std::uint8_t* row, std::span<const std::uint64_t> columns,
                           std::uint8_t* out) {
  for (std::size_t word = 0; word < columns.size(); ++word) {
    Gfni::pick(row + word * 64, columns[word], out);
    out += std::popcount(columns[word]);
  }
}

LAYERCAST_TARGET void exponentiate(std::span<const PacketOut> rows, std::size_t count) {
  __m512i powers[4];
  std::memcpy(powers, gf256::kLog.power.data(), sizeof powers);
  for (std::size_t at = 0; at < count; at += kCacheLine) {
    for (const PacketOut row : rows) {
      const __m512i logs = _mm512_load_si512(row + at);
      const __m512i low = _mm512_permutex2var_epi8(powers[0], logs, powers[1]);
      const __m512i high = _mm512_permutex2var_epi8(powers[2], logs, powers[3]);
      _mm512_store_si512(row + at, _mm512_mask_blend_epi8(_mm512_movepi8_mask(logs), low, high));
    }
  }
}

}  // namespace

extern constexpr Kernel kGfniKernel = [] {
  Kernel kernel = make_kernel<Gfni>("gfni", multiply<Karatsuba>);
  kernel.multiply_binary = multiply<PlaneByPlane>;
  kernel.pick = pick;
  kernel.exponentiate = exponentiate;
  return kernel;
}();

}  // namespace layercast::inline field

#endif
