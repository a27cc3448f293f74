// Which of a layer's repair rows one phone heard.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

namespace layercast::inline coding {

class HeardRows {
 public:
  // Row r is bit r % 64 of word r / 64. One more word must follow that of the last row.
  explicit HeardRows(const std::uint64_t* words) : words_(words) {}

  // A bit for each row from `first` up to `end`, which are 1 to 64.
  std::uint64_t band(std::uint32_t first, std::uint32_t end) const {
    const std::uint64_t* const from = words_ + first / 64;
    const std::uint64_t rows = from[0] >> first % 64 | from[1] << 1 << (63 - first % 64);
    return rows & ~std::uint64_t{0} >> (64 - (end - first));
  }

  // Of any number of rows, in order.
  std::span<const std::uint32_t> list(std::uint32_t first, std::uint32_t end,
                                      std::vector<std::uint32_t>& memory) const {
    if (memory.size() < end - first) memory.resize(end - first);
    std::uint32_t* next = memory.data();
    for (; first < end; first += 64) {
      for (std::uint64_t rows = band(first, std::min(first + 64, end)); rows != 0; rows &= rows - 1)
        *next++ = first + std::countr_zero(rows);
    }
    return {memory.data(), next};
  }

 private:
  const std::uint64_t* words_;
};

}  // namespace layercast::inline coding
