#include "core/coding/solvers/band_peeling.h"

#include <array>
#include <bit>

namespace layercast::inline coding {
namespace {

std::uint64_t rows_with_one(const XorMatrix::Band& band, std::span<const std::uint32_t> unknowns) {
  std::uint64_t any = 0;
  std::uint64_t several = 0;
  for (const std::uint32_t column : unknowns) {
    several |= any & band.rows_with[column];
    any |= band.rows_with[column];
  }
  return any & ~several;
}

// Gives the number of unknowns left. No branch on one could be predicted.
std::size_t take_rows(XorMatrix::Band band, std::uint64_t rows, std::span<std::uint32_t> unknowns,
                      XorEntry* steps) {
  constexpr std::uint64_t kLastRow = std::uint64_t{1} << (XorMatrix::kBandRows - 1);
  std::size_t left = 0;
  for (const std::uint32_t column : unknowns) {
    const std::uint64_t its = band.rows_with[column] & rows;
    *steps = xor_entry(band.first_row + std::countr_zero(its | kLastRow), column);
    steps += its != 0;
    unknowns[left] = column;
    left += its == 0;
  }
  return left;
}

}  // namespace

std::span<std::uint32_t> peel_bands(const XorMatrix& matrix, const HeardRows& heard,
                                    std::span<std::uint32_t> unknowns, XorEntry* steps) {
  constexpr std::size_t kLeftForEachGained = 12;
  const std::size_t lost = unknowns.size();
  std::array<std::uint64_t, XorMatrix::kMostBands> heard_in;
  std::size_t asked = 0;
  for (std::size_t before = lost; !unknowns.empty(); before = unknowns.size()) {
    for (std::size_t i = 0; i < matrix.bands() && !unknowns.empty(); ++i) {
      const XorMatrix::Band band = matrix.band(i);
      if (i == asked) heard_in[asked++] = heard.band(band.first_row, band.end_row);
      if (const std::uint64_t rows = rows_with_one(band, unknowns) & heard_in[i])
        unknowns = unknowns.first(take_rows(band, rows, unknowns, steps + lost - unknowns.size()));
    }
    if ((before - unknowns.size()) * kLeftForEachGained < unknowns.size()) break;
  }
  return unknowns;
}

}  // namespace layercast::inline coding
