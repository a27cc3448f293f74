#include "field/binary_product.h"

#include <algorithm>
#include <array>
#include <bit>

namespace layercast {
namespace {

constexpr std::size_t kMaxRows = 6;
constexpr std::size_t kMaxPatterns = 1 << kMaxRows;

// More rows save reads of the inputs, until there are only about 8 inputs to a pattern.
std::size_t rows_at_a_time(std::size_t inputs) {
  return std::clamp<std::size_t>(std::bit_width(inputs / 8), 1, kMaxRows);
}

}  // namespace

void BinaryMultiplier::multiply(const Product& product) {
  const std::size_t step = rows_at_a_time(product.columns.size());
  sorted_.resize(std::max(sorted_.size(), product.columns.size() << step));
  sums_.take(1 << step, product.lines);
  for (std::size_t row = 0; row < product.outputs.size(); row += step) {
    multiply_rows(product, row, std::min(step, product.outputs.size() - row));
  }
}

void BinaryMultiplier::multiply_rows(const Product& product, std::size_t first_row,
                                     std::size_t rows) {
  const std::size_t room = product.columns.size();
  std::array<std::size_t, kMaxPatterns> counts{};
  for (const std::uint32_t column : product.columns) {
    std::size_t pattern = 0;
    for (std::size_t r = 0; r < rows; ++r) pattern |= product.rows[first_row + r][column] << r;
    sorted_[pattern * room + counts[pattern]++].packet = product.inputs[column];
  }
  const std::size_t patterns = 1 << rows;
  for (std::size_t pattern = 1; pattern < patterns; ++pattern) {
    kernel_.add(sums_[pattern], std::span(sorted_).subspan(pattern * room, counts[pattern]),
                product.lines);
  }
  for (std::size_t r = 0; r < rows; ++r) {
    std::array<Term, 1 + kMaxPatterns / 2> terms{{{product.addends[first_row + r]}}};
    std::size_t count = 1;
    for (std::size_t pattern = 1; pattern < patterns; ++pattern) {
      if ((pattern >> r & 1) != 0) terms[count++].packet = sums_[pattern];
    }
    kernel_.add(product.outputs[first_row + r], std::span(terms).first(count), product.lines);
  }
}

}  // namespace layercast
