#include "core/field/kernels/binary_product.h"

#include <algorithm>
#include <array>
#include <bit>
#include <vector>

#include "core/field/packet_buffer.h"

namespace layercast::inline field {
namespace {

constexpr std::size_t kMaxRows = 6;
constexpr std::size_t kMaxPatterns = 1 << kMaxRows;

// More rows save reads of the inputs, until there are only about 8 inputs to a pattern.
std::size_t rows_at_a_time(std::size_t inputs) {
  return std::clamp<std::size_t>(std::bit_width(inputs / 8), 1, kMaxRows);
}

void multiply_few_rows(const Product& product, decltype(Kernel::add) add) {
  static thread_local std::vector<Term> memory;
  static thread_local PacketBuffer buffer;
  const std::size_t rows = product.outputs.size();
  const std::size_t room = product.columns.size();
  const std::span<const PacketOut> sums = buffer.take(1 << rows, product.lines);
  memory.resize(std::max(memory.size(), sums.size() * room));
  const std::span<Term> sorted = memory;

  std::array<std::uint32_t, kMaxPatterns> counts{};
  for (const std::uint32_t column : product.columns) {
    std::size_t pattern = 0;
    for (std::size_t r = 0; r < rows; ++r) pattern |= product.rows[r][column] << r;
    sorted[pattern * room + counts[pattern]++].packet = product.inputs[column];
  }
  for (std::size_t pattern = 1; pattern < sums.size(); ++pattern) {
    add(sums[pattern], sorted.subspan(pattern * room, counts[pattern]), product.lines);
  }
  std::array<Term, 1 + kMaxPatterns / 2> terms;
  for (std::size_t r = 0; r < rows; ++r) {
    terms[0].packet = product.addends[r];
    std::size_t count = 1;
    for (std::size_t pattern = 1 << r; pattern < sums.size(); pattern = (pattern + 1) | 1 << r) {
      terms[count++].packet = sums[pattern];
    }
    add(product.outputs[r], std::span(terms).first(count), product.lines);
  }
}

}  // namespace

void multiply_by_patterns(const Product& product, decltype(Kernel::add) add) {
  const std::size_t step = rows_at_a_time(product.columns.size());
  for (std::size_t row = 0; row < product.outputs.size(); row += step) {
    multiply_few_rows(product.for_outputs(row, std::min(step, product.outputs.size() - row)), add);
  }
}

}  // namespace layercast::inline field
