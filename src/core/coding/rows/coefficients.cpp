#include "core/coding/rows/coefficients.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>

#include "core/base/random.h"
#include "core/field/gf256.h"

namespace layercast::inline coding {
namespace {

Random stream_of(const RepairParameters& parameters, std::uint32_t number) {
  return {Stream::kCoefficients, {parameters.seed, number}};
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

std::uint32_t seed_of_layer(std::uint64_t seed, std::uint32_t segment, std::uint32_t layer) {
  return Random(Stream::kCoefficients, {seed, segment, layer}).next();
}

RepairParameters repair_parameters(const LayerCode& code, std::uint64_t seed, std::uint32_t segment,
                                   std::uint32_t layer) {
  RepairParameters parameters{.field = code.field,
                              .groups = static_cast<std::uint16_t>(code.groups),
                              .weight = static_cast<std::uint16_t>(code.weight),
                              .repeated = code.copies > 1,
                              .shuffled = code.shuffled};
  parameters.seed = seed_of_layer(seed, segment, layer);
  if (code.density < 1) {
    parameters.density = static_cast<std::uint16_t>(
        std::min(std::ceil(code.density * RepairParameters::kDensityUnits),
                 RepairParameters::kDensityUnits - 1));
  }
  return parameters;
}

void draw_coefficients(const RepairParameters& parameters, std::uint32_t number, ByteSpan row) {
  if (parameters.density == RepairParameters::kDense) {
    return draw_dense(stream_of(parameters, number), parameters.field, row);
  }
  std::vector<Coefficient> entries;
  draw_sparse_coefficients(parameters, number, row.size(), entries);
  std::ranges::fill(row, 0);
  for (const Coefficient entry : entries) row[entry.column] = entry.factor;
}

// Source packet y of a group of k has the point y of GF(256), and local row j the point x = k + j.
// The factor x (k + y) / (k (x + y)), with + as XOR, is a scaled Cauchy matrix's.
void draw_row(const RepairParameters& parameters, const PacketRole& role, ByteSpan row) {
  if (role.kind == PacketKind::kGlobal) return draw_coefficients(parameters, role.index, row);
  const Grouping grouping(row.size(), parameters.groups);
  const auto size = static_cast<std::uint8_t>(grouping.size(role.group));
  const auto point = static_cast<std::uint8_t>(size + role.index);
  const std::uint8_t scale = gf256::product(point, gf256::inverse(size));
  std::ranges::fill(row, 0);
  for (std::uint8_t y = 0; y < size; ++y) {
    row[grouping.first(role.group) + y] =
        gf256::product(scale, gf256::product(size ^ y, gf256::inverse(point ^ y)));
  }
}

void draw_sparse_coefficients(const RepairParameters& parameters, std::uint32_t number,
                              std::uint32_t columns, std::vector<Coefficient>& row) {
  Random random = stream_of(parameters, number);
  for (std::uint32_t first = 0; first < columns; first += 64) {
    for (std::uint64_t bits = draw_bits(random, parameters.density); bits != 0; bits &= bits - 1) {
      const std::uint32_t column = first + std::countr_zero(bits);
      if (column >= columns) break;
      row.push_back(
          {column, parameters.field == Field::kBinary ? 1 : 1 + random.below(gf256::kUnits)});
    }
  }
}

}  // namespace layercast::inline coding
