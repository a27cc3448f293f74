// Puts the bits of many sets into another order, the same for all.
//
// Looking each bit up takes a few cycles. So 64 sets are transposed, which gives a word for each
// bit. The words are picked in the new order, and transposed back.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace layercast::inline phone {

class BitSorter {
 public:
  // Bit i is bit i % 64 of word i / 64.
  struct Set {
    std::span<const std::uint64_t> from;  // Equally long in all sets.
    std::uint64_t* to;
  };

  // Bit i of each `to` becomes bit order[i] of its `from`. The order fills whole words.
  void sort(std::span<const Set> sets, std::span<const std::uint32_t> order);

 private:
  void sort_together(std::span<const Set> sets, std::span<const std::uint32_t> order);

  std::vector<std::uint64_t> by_bit_;
};

}  // namespace layercast::inline phone
