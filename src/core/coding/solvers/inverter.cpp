#include "core/coding/solvers/inverter.h"

#include <algorithm>
#include <numeric>

#include "core/field/gf256.h"

namespace layercast::inline coding {

void Inverter::reset(std::uint32_t unknowns) {
  unknowns_ = unknowns;
  rank_ = dependent_ = waiting_ = 0;
  columns_.resize(unknowns);
  std::iota(columns_.begin(), columns_.end(), 0);
  chosen_.resize(unknowns);
  const std::span<const PacketOut> memory = memory_.take(2 * kBatch + unknowns, lines() + 1);
  std::ranges::copy(memory.first(kBatch), batch_.begin());
  std::ranges::copy(memory.subspan(kBatch, kBatch), spare_.begin());
  rows_.assign(memory.end() - unknowns, memory.end());
}

void Inverter::add(std::uint32_t name) {
  names_[waiting_++] = name;
  if (waiting_ == kBatch || rank_ + waiting_ == unknowns_) flush();
}

void Inverter::flush() {
  if (waiting_ == 0) return;
  const std::uint32_t older = rank_;
  substitute(std::span(batch_).first(waiting_), std::span(columns_).first(older));
  for (std::size_t i = 0; i < waiting_; ++i) {
    if (solve(i)) {
      std::swap(batch_[i], batch_[rank_ - older - 1]);  // Closes the gaps of dependent ones.
    } else {
      ++dependent_;
    }
  }
  waiting_ = 0;

  const auto newer = std::span(columns_).subspan(older, rank_ - older);
  for (std::size_t i = 0; i < newer.size(); ++i) std::swap(rows_[newer[i]], batch_[i]);
  for (std::size_t first = 0; first < older; first += kBatch) {
    const auto columns = std::span(columns_).subspan(first, std::min(kBatch, older - first));
    std::array<PacketOut, kBatch> stale;
    for (std::size_t i = 0; i < columns.size(); ++i) stale[i] = rows_[columns[i]];
    substitute(std::span(stale).first(columns.size()), newer);
    for (std::size_t i = 0; i < columns.size(); ++i) rows_[columns[i]] = stale[i];
  }
}

// Turns an equation of the batch into the row of its first free unknown, and removes that unknown
// from the rest of the batch.
//
// Row c says what x[c] is in terms of the columns, with 1 added in its own place. Thanks to that 1,
// adding f times the row to an equation that has f in column c both removes x[c] and puts in y[c].
bool Inverter::solve(std::size_t equation) {
  const PacketOut row = batch_[equation];
  const auto free = columns_.begin() + rank_;
  const auto found =
      std::find_if(free, columns_.end(), [&](std::uint32_t c) { return row[c] != 0; });
  if (found == columns_.end()) return false;
  std::iter_swap(free, found);
  const std::uint32_t column = columns_[rank_++];
  chosen_[column] = names_[equation];

  const Term term{row, 1};
  const std::uint8_t scale = gf256::inverse(row[column]);
  row[column] ^= 1;
  kernel_.combine(row, {&term, 1}, scale, lines());
  kernel_.eliminate(std::span(batch_).first(equation), column, row, lines());
  kernel_.eliminate(std::span(batch_).first(waiting_).subspan(equation + 1), column, row, lines());
  return true;
}

// A product may not write where its factors are, so each equation moves to a spare row.
void Inverter::substitute(std::span<PacketOut> equations, std::span<const std::uint32_t> columns) {
  if (columns.empty()) return;
  kernel_.multiply({.outputs = std::span(spare_).first(equations.size()),
                    .addends = equations.data(),
                    .rows = equations.data(),
                    .columns = columns,
                    .inputs = rows_.data(),
                    .lines = lines()});
  std::swap_ranges(equations.begin(), equations.end(), spare_.begin());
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

}  // namespace layercast::inline coding
