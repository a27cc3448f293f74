#include "core/coding/rows/xor_columns.h"

#include "core/base/random.h"

namespace layercast::inline coding {

XorColumns::XorColumns(const RepairParameters& parameters, std::uint32_t columns)
    : parameters_(parameters) {
  if (parameters.shuffled) {
    drawn_.resize(parameters.weight);
    is_drawn_.resize(columns);
  } else if (parameters.weight > 0) {
    rounds_.reset(parameters.seed, columns, parameters.weight);
  }
}

std::span<const std::uint32_t> XorColumns::of(std::uint32_t row) {
  if (!parameters_.shuffled) {
    rounds_.draw_up_to(row);
    return rounds_.columns_of(row);
  }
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
