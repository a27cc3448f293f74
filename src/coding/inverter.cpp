#include "coding/inverter.h"

#include <algorithm>
#include <numeric>

#include "field/gf256.h"

namespace layercast {

void Inverter::reset(std::uint32_t unknowns) {
  unknowns_ = unknowns;
  const std::span<const PacketOut> memory = memory_.take(1 + kBlock + unknowns, lines());
  equation_ = memory.front();
  std::ranges::copy(memory.subspan(1, kBlock), spare_rows_.begin());
  rows_.assign(memory.end() - unknowns, memory.end());
  columns_.resize(unknowns);
  std::iota(columns_.begin(), columns_.end(), 0);
  closed_ = 0;
  block_.clear();
}

std::optional<std::uint32_t> Inverter::add() {
  const PacketOut reduced = spare_rows_[0];
  const std::span<const std::uint32_t> columns = columns_;
  if (closed_ > 0) {
    substitute(equation_, columns.first(closed_), spare_rows_[1]);
    std::swap(equation_, spare_rows_[1]);
  }
  substitute(equation_, columns.subspan(closed_, block_.size()), reduced);

  const auto free = columns_.begin() + rank();
  const auto found =
      std::find_if(free, columns_.end(), [&](std::uint32_t c) { return reduced[c] != 0; });
  if (found == columns_.end()) return std::nullopt;
  std::iter_swap(free, found);

  const std::uint32_t column = *free;
  const std::uint8_t scale = gf256::inverse(reduced[column]);
  reduced[column] ^= 1;
  const Term term{reduced, 1};
  kernel_.combine(rows_[column], {&term, 1}, scale, lines());
  kernel_.eliminate(block_, column, rows_[column], lines());
  block_.push_back(rows_[column]);
  if (block_.size() == kBlock || complete()) close_block();
  return column;
}

// Row c says what x[c] is in terms of the columns, with 1 added in its own place. Thanks to that 1,
// adding f times the row to an equation that has f in column c both removes x[c] and puts in y[c].
void Inverter::substitute(PacketIn equation, std::span<const std::uint32_t> columns,
                          PacketOut result) {
  kernel_.multiply({{&result, 1}, &equation, &equation, columns, rows_.data(), lines()});
}

// A product may not write to the rows that hold its factors, so each moves to a spare row.
void Inverter::close_block() {
  const auto block_columns = std::span(columns_).subspan(closed_, block_.size());
  for (std::size_t first = 0; first < closed_; first += kBlock) {
    std::array<PacketIn, kBlock> stale;
    for (std::size_t i = 0; i < kBlock; ++i) stale[i] = rows_[columns_[first + i]];
    kernel_.multiply(
        {spare_rows_, stale.data(), stale.data(), block_columns, rows_.data(), lines()});
    for (std::size_t i = 0; i < kBlock; ++i) std::swap(rows_[columns_[first + i]], spare_rows_[i]);
  }
  closed_ = rank();
  block_.clear();
}

Product Inverter::solution(std::span<const PacketOut> unknowns, const PacketIn* right_sides,
                           std::size_t packet_lines) const {
  return {.outputs = unknowns,
          .addends = right_sides,
          .rows = rows_.data(),
          .columns = columns_,
          .inputs = right_sides,
          .lines = packet_lines};
}

}  // namespace layercast
