#pragma once

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <vector>

#include "core/base/bytes.h"

namespace layercast {

// Textbook elimination, one byte at a time.
inline std::uint32_t rank_of(std::vector<Bytes> rows, std::size_t columns) {
  std::uint32_t rank = 0;
  for (std::size_t c = 0; c < columns; ++c) {
    const auto pivot = std::find_if(rows.begin() + rank, rows.end(),
                                    [&](const Bytes& row) { return row[c] != 0; });
    if (pivot == rows.end()) continue;
    std::swap(*pivot, rows[rank]);
    const Bytes& top = rows[rank++];
    for (std::size_t r = rank; r < rows.size(); ++r) {
      const std::uint8_t factor = gf_mul(rows[r][c], gf_inv(top[c]));
      for (std::size_t i = c; i < columns; ++i) rows[r][i] ^= gf_mul(factor, top[i]);
    }
  }
  return rank;
}

}  // namespace layercast
