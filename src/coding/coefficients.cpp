#include "coding/coefficients.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "base/random.h"
#include "field/gf256.h"

namespace layercast {
namespace {

constexpr double kDensityUnits = 1 << 16;

void draw_dense(Random random, Field field, ByteSpan row) {
  const std::uint64_t mask = field == Field::kBinary ? 0x0101010101010101 : ~std::uint64_t{0};
  std::size_t at = 0;
  for (; at + sizeof mask <= row.size(); at += sizeof mask) {
    const std::uint64_t eight = random.next() & mask;
    std::memcpy(&row[at], &eight, sizeof eight);
  }
  for (std::uint64_t rest = random.next() & mask; at < row.size(); rest >>= 8) row[at++] = rest;
}

// Each number drawn decides four coefficients, by 16 bits each.
void draw_sparse(Random random, const Recipe& recipe, ByteSpan row) {
  std::ranges::fill(row, 0);
  std::uint64_t bits = 0;
  for (std::size_t at = 0; at < row.size(); ++at, bits >>= 16) {
    if (at % 4 == 0) bits = random.next();
    if (static_cast<std::uint16_t>(bits) >= recipe.density) continue;
    row[at] = recipe.field == Field::kBinary ? 1 : 1 + random.below(gf256::kUnits);
  }
}

}  // namespace

Recipe recipe_for(const LayerCode& code, std::uint64_t seed, std::uint32_t segment,
                  std::uint32_t layer) {
  Recipe recipe{.field = code.field};
  recipe.seed = Random(Stream::kCoefficients, {seed, segment, layer}).next();
  if (code.density < 1) {
    recipe.density = static_cast<std::uint16_t>(
        std::min(std::ceil(code.density * kDensityUnits), kDensityUnits - 1));
  }
  return recipe;
}

void draw_coefficients(const Recipe& recipe, std::uint32_t number, ByteSpan row) {
  const Random random(Stream::kCoefficients, {recipe.seed, number});
  if (recipe.density == Recipe::kDense) {
    draw_dense(random, recipe.field, row);
  } else {
    draw_sparse(random, recipe, row);
  }
}

}  // namespace layercast
