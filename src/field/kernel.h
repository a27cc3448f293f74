// GF(256) arithmetic on packets, with one kernel for each instruction set.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

namespace layercast {

// outputs[r] = addends[r] + the sum over c of factors[r * stride + c] * inputs[c].
struct Product {
  std::span<std::uint8_t* const> outputs;
  std::span<const std::uint8_t* const> addends;  // One for each output, or none.
  const std::uint8_t* factors = nullptr;
  std::size_t stride = 0;
  std::span<const std::uint8_t* const> inputs;
  std::size_t lines = 0;
};

void multiply(const Product& product);

// The kernel in use: the best that the CPU has, or the one that LAYERCAST_KERNEL names. Throws
// BadInput if that names one that is unknown or that the CPU lacks.
std::string_view kernel_name();

}  // namespace layercast
