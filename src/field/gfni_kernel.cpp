#ifdef __x86_64__

#include "field/gfni.h"
#include "field/hash_loop.h"
#include "field/sliced_product.h"

namespace layercast {
namespace {

void multiply(const Product& product) {
  const std::size_t sliced = outputs_worth_slicing(product);
  multiply_sliced(product.for_outputs(0, sliced));
  VectorLoops<Gfni>::multiply(product.for_outputs(sliced, product.outputs.size() - sliced));
}

LAYERCAST_TARGET void pick(const std::uint8_t* row, std::span<const std::uint64_t> columns, std::uint8_t* out) {
  for (std::size_t word = 0; word < columns.size(); ++word) {
    Gfni::pick(row + word * 64, columns[word], out);
    out += std::popcount(columns[word]);
  }
}

}  // namespace

extern constexpr Kernel kGfniKernel = [] {
  Kernel kernel = make_kernel<Gfni>("gfni");
  kernel.multiply = multiply;
  kernel.pick = pick;
  return kernel;
}();

}  // namespace layercast

#endif
