// XOR rows in rounds, which stored runs may have.
//
// A round cuts the source packets into w contiguous blocks, and deals each block to the round's
// rows in a random order. A block that is one packet short leaves a row a gap.
#pragma once

#include <cstdint>
#include <vector>

namespace layercast::inline coding {

// Appends the columns of each row of the next round, with `columns` for a gap.
void draw_next_round(std::uint32_t seed, std::uint32_t columns, std::size_t weight,
                     std::vector<std::uint32_t>& rounds);

}  // namespace layercast::inline coding
