#include "results/format/batch.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

namespace layercast::inline results {

// Sixteen outcomes fill three vectors of bytes, in which each lane always has the same field.
Outcome highest_of(std::span<const Outcome> outcomes) {
  constexpr std::size_t kBlock = 16;
  using Lanes = std::uint8_t __attribute__((vector_size(kBlock)));
  std::array<Lanes, sizeof(Outcome)> largest{};
  for (; outcomes.size() >= kBlock; outcomes = outcomes.subspan(kBlock)) {
    decltype(largest) block;
    std::memcpy(block.data(), outcomes.data(), sizeof(block));
    for (std::size_t at = 0; at < block.size(); ++at) {
      largest[at] = block[at] > largest[at] ? block[at] : largest[at];
    }
  }
  const auto of_blocks = std::bit_cast<std::array<Outcome, kBlock>>(largest);
  Outcome highest{0, Cause::kNone};
  for (const std::span<const Outcome> part : {std::span<const Outcome>(of_blocks), outcomes}) {
    for (const Outcome& one : part) {
      highest = {std::max(highest.layer, one.layer), std::max(highest.cause, one.cause),
                 std::max(highest.absent, one.absent)};
    }
  }
  return highest;
}

}  // namespace layercast::inline results
