#include "coding/inverter.h"

#include <algorithm>
#include <numeric>

#include "field/gf256.h"

namespace layercast {

void Inverter::reset(std::uint32_t unknowns) {
  unknowns_ = unknowns;
  rows_.take(unknowns + 2, lines());
  columns_.resize(unknowns);
  std::iota(columns_.begin(), columns_.end(), 0);
  solved_.clear();
}

// Row c says what x[c] is in terms of the columns, with 1 added in its own place. Thanks to that 1,
// adding f times the row to an equation that has f in column c both removes x[c] and puts in y[c].
std::optional<std::uint32_t> Inverter::add() {
  const PacketIn factors = equation();
  const PacketOut reduced = rows_[unknowns_ + 1];
  kernel_.multiply({.outputs = {&reduced, 1},
                    .addends = &factors,
                    .rows = &factors,
                    .columns = std::span(columns_).first(rank()),
                    .inputs = rows_.packets().data(),
                    .lines = lines()});

  const auto free = columns_.begin() + rank();
  const auto found =
      std::find_if(free, columns_.end(), [&](std::uint32_t c) { return reduced[c] != 0; });
  if (found == columns_.end()) return std::nullopt;
  std::iter_swap(free, found);

  const std::uint32_t column = *free;
  const std::uint8_t scale = gf256::inverse(reduced[column]);
  const Term term{reduced, 1};
  reduced[column] ^= 1;
  kernel_.combine(rows_[column], {&term, 1}, scale, lines());
  kernel_.eliminate(solved_, column, rows_[column], lines());
  solved_.push_back(rows_[column]);
  return column;
}

Product Inverter::solution(std::span<const PacketOut> unknowns, const PacketIn* right_sides,
                           std::size_t packet_lines) const {
  return {.outputs = unknowns,
          .addends = right_sides,
          .rows = rows_.packets().data(),
          .columns = columns_,
          .inputs = right_sides,
          .lines = packet_lines};
}

}  // namespace layercast
