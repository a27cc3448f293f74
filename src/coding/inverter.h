// Inverts a square system over GF(256), taking one equation at a time and refusing dependent ones.
//
// It is Gauss-Jordan elimination in place. Each equation is solved for one unknown, and its right
// side takes over that unknown's column. With y[c] the right side that took column c, the end is
//
//   x[c] = y[c] + the sum over j of row[c][j] * y[j].
//
// Equations come in blocks. A new one is eliminated at once only from the rows of its own block.
// Older rows catch up when the block is full, by one product, which keeps them in registers.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "field/packet_buffer.h"

namespace layercast {

class Inverter {
 public:
  explicit Inverter(const Kernel& kernel) : kernel_(kernel) {}

  void reset(std::uint32_t unknowns);

  // Room for the next equation's factors, one for each unknown, in lines() cache lines.
  PacketOut equation() const { return equation_; }
  std::size_t lines() const { return lines_of(unknowns_); }

  // Takes equation(), and returns the column that it took. Nothing if it is dependent.
  std::optional<std::uint32_t> add();

  std::uint32_t rank() const { return closed_ + block_.size(); }
  bool complete() const { return rank() == unknowns_; }

  // Once complete: writes each unknown's packet, given the right sides by their columns.
  Product solution(std::span<const PacketOut> unknowns, const PacketIn* right_sides,
                   std::size_t packet_lines) const;

 private:
  static constexpr std::size_t kBlock = 16;

  void substitute(PacketIn equation, std::span<const std::uint32_t> columns, PacketOut result);
  void close_block();

  const Kernel& kernel_;
  std::uint32_t unknowns_ = 0;
  // The first `closed_` are taken by full blocks, and the next by the rows of `block_`.
  std::vector<std::uint32_t> columns_;
  std::uint32_t closed_ = 0;
  std::vector<PacketOut> block_;

  PacketBuffer memory_;
  std::vector<PacketOut> rows_;  // By column.
  std::array<PacketOut, kBlock> spare_rows_{};
  PacketOut equation_ = nullptr;
};

}  // namespace layercast
