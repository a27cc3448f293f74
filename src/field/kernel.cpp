#include "field/kernel.h"

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "field/gf256.h"

namespace layercast {

// Horner's rule over the bits of the factors, which needs only XOR and doubling.
void multiply(const Product& product) {
  for (std::size_t row = 0; row < product.outputs.size(); ++row) {
    const std::uint8_t* factors = product.factors + row * product.stride;
    for (std::size_t at = 0; at < product.lines * kCacheLine; at += kCacheLine) {
      std::array<std::uint8_t, kCacheLine> sum{};
      const auto add = [&](const std::uint8_t* packet) {
        for (std::size_t i = 0; i < kCacheLine; ++i) sum[i] ^= packet[at + i];
      };
      for (unsigned bit = 0x80; bit != 0; bit >>= 1) {
        for (std::uint8_t& byte : sum) byte = gf256::times_x(byte);
        for (std::size_t column = 0; column < product.inputs.size(); ++column) {
          if ((factors[column] & bit) != 0) add(product.inputs[column]);
        }
      }
      if (!product.addends.empty()) add(product.addends[row]);
      std::ranges::copy(sum, product.outputs[row] + at);
    }
  }
}

std::string_view kernel_name() { return "portable"; }

}  // namespace layercast
