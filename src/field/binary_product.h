// The fast path of GF(2): a Product whose factors are all 0 or 1, by additions alone.
#pragma once

#include <vector>

#include "field/kernel.h"
#include "field/packet_buffer.h"

namespace layercast {

// Takes a few rows at a time, and sorts the inputs by the pattern of their factors in those rows.
// Each input is then read once, into the sum of its pattern, and each output is the sum of the
// patterns that have its bit: the method of the Four Russians, transposed.
class BinaryMultiplier {
 public:
  explicit BinaryMultiplier(const Kernel& kernel) : kernel_(kernel) {}

  void multiply(const Product& product);

 private:
  void multiply_rows(const Product& product, std::size_t first_row, std::size_t rows);

  const Kernel& kernel_;
  std::vector<Term> sorted_;
  PacketBuffer sums_;
};

}  // namespace layercast
