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

}  // namespace

extern constexpr Kernel kGfniKernel = [] {
  Kernel kernel = make_kernel<Gfni>("gfni", multiply<Karatsuba>, solve_with_avx512);
  kernel.multiply_binary = multiply<PlaneByPlane>;
  kernel.pick = pick;
  return kernel;
}();

}  // namespace layercast::inline field

#endif
