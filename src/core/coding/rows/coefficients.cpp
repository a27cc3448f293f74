#include "core/coding/rows/coefficients.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "core/base/random.h"
#include "core/field/gf256.h"

namespace layercast::inline coding {
namespace {

Random stream_of(std::uint32_t seed, std::uint32_t number) {
  return {Stream::kCoefficients, {seed, number}};
}

void draw_dense(Random random, Field field, ByteSpan row) {
  const std::uint64_t mask = field == Field::kBinary ? 0x0101010101010101 : ~std::uint64_t{0};
  std::size_t at = 0;
  for (; at + sizeof mask <= row.size(); at += sizeof mask) {
    const std::uint64_t eight = random.next() & mask;
    std::memcpy(&row[at], &eight, sizeof eight);
  }
  for (std::uint64_t rest = random.next() & mask; at < row.size(); rest >>= 8) row[at++] = rest;
}

// 64 bits, each set with chance density / 65,536. It compares 64 random numbers with the density
// all at once, from their top bits down, until each is known to be above or below.
std::uint64_t draw_bits(Random& random, std::uint16_t density) {
  std::uint64_t below = 0;
  std::uint64_t undecided = ~std::uint64_t{0};
  for (unsigned bit = 0x8000; bit != 0 && undecided != 0; bit >>= 1) {
    const std::uint64_t differ = random.next() & undecided;
    if ((density & bit) != 0) below |= differ;
    undecided ^= differ;
  }
  return below;
}

}  // namespace

void Coefficients::draw(std::uint32_t number, ByteSpan row) const {
  if (density == kDense) {
    return draw_dense(stream_of(seed, number), field, row);
  }
  std::vector<Coefficient> entries;
  draw_sparse(number, row.size(), entries);
  std::ranges::fill(row, 0);
  for (const Coefficient entry : entries) row[entry.column] = entry.factor;
}

void Coefficients::draw_sparse(std::uint32_t number, std::uint32_t columns,
                               std::vector<Coefficient>& row) const {
  Random random = stream_of(seed, number);
  for (std::uint32_t first = 0; first < columns; first += 64) {
    for (std::uint64_t bits = draw_bits(random, density); bits != 0; bits &= bits - 1) {
      const std::uint32_t column = first + std::countr_zero(bits);
      if (column >= columns) break;
      row.push_back({column, field == Field::kBinary ? 1 : 1 + random.below(gf256::kUnits)});
    }
  }
}

}  // namespace layercast::inline coding
