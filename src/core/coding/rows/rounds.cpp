#include "core/coding/rows/rounds.h"

#include "core/base/random.h"
#include "core/coding/code.h"

namespace layercast::inline coding {

void draw_next_round(std::uint32_t seed, std::uint32_t columns, std::size_t weight,
                     std::vector<std::uint32_t>& rounds) {
  const std::uint32_t rows = xor_rows_in_round(columns, weight);
  const std::size_t start = rounds.size();
  rounds.resize(start + rows * weight);
  Random random(Stream::kXorRows, {seed, start / (rows * weight)});
  const Grouping blocks(columns, weight);
  for (std::uint32_t block = 0; block < weight; ++block) {
    std::uint32_t* const entries = &rounds[start + block];
    // Fisher and Yates's shuffle, inside out.
    for (std::uint32_t i = 0; i < rows; ++i) {
      const std::uint32_t other = random.below(i + 1);
      entries[i * weight] = entries[other * weight];
      entries[other * weight] = i < blocks.size(block) ? blocks.first(block) + i : columns;
    }
  }
}

}  // namespace layercast::inline coding
