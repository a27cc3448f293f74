#include "core/coding/rows/xor_columns.h"

#include "core/base/random.h"
#include "core/coding/rows/rounds.h"

namespace layercast::inline coding {

XorColumns::XorColumns(const RepairParameters& parameters, std::uint32_t columns)
    : parameters_(parameters), is_drawn_(columns) {}

std::span<const std::uint32_t> XorColumns::of(std::uint32_t row) {
  const std::size_t weight = parameters_.weight;
  if (parameters_.has_rounds()) {
    while (drawn_.size() <= row * weight)
      draw_next_round(parameters_.seed, is_drawn_.size(), weight, drawn_);
    return {&drawn_[row * weight], weight};
  }
  drawn_.resize(weight);
  // Floyd's sampling (Bentley and Floyd, "A sample of brilliance", 1987).
  Random random(Stream::kShuffledRows, {parameters_.seed, row});
  std::uint8_t* const is_drawn = is_drawn_.data();
  std::uint32_t newest = is_drawn_.size() - drawn_.size();
  for (std::uint32_t& column : drawn_) {
    const std::uint32_t tried = random.below(newest + 1);
    column = is_drawn[tried] != 0 ? newest : tried;
    is_drawn[column] = 1;
    ++newest;
  }
  for (const std::uint32_t column : drawn_) is_drawn[column] = 0;
  return drawn_;
}

}  // namespace layercast::inline coding
