// Inverts a square system over GF(256), taking equations in order and passing over dependent ones.
//
// It is Gauss-Jordan elimination in place. Each equation is solved for one unknown, and its right
// side takes over that unknown's column. With y[c] the right side that took column c, the end is
//
//   x[c] = y[c] + the sum over j of row[c][j] * y[j].
//
// Equations wait until there is a batch of them. One product removes the solved unknowns from the
// batch, and one more removes the batch's unknowns from the older rows.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "core/field/packet_buffer.h"

namespace layercast::inline coding {

class Inverter {
 public:
  explicit Inverter(const Kernel& kernel) : kernel_(kernel) {}

  void reset(std::uint32_t unknowns);

  // Room for the next equation's factors, one for each unknown, in lines() cache lines, and a line
  // to spare.
  PacketOut equation() const { return batch_[waiting_]; }
  std::size_t lines() const { return lines_of(unknowns_); }

  // Takes equation() under this name. The system must not be complete.
  void add(std::uint32_t name);

  // Where the equations run out first, makes rank() and dependent() count the last of them.
  void flush();

  std::uint32_t rank() const { return rank_; }
  std::uint32_t dependent() const { return dependent_; }
  bool complete() const { return rank_ == unknowns_; }

  // Once complete: for each column, the name of the equation that took it.
  std::span<const std::uint32_t> chosen() const { return chosen_; }

  // Once complete: writes each unknown's packet, given the right sides in the order of chosen().
  Product solution(std::span<const PacketOut> unknowns, const PacketIn* right_sides,
                   std::size_t packet_lines) const;

 private:
  static constexpr std::size_t kBatch = 16;

  bool solve(std::size_t equation);
  void substitute(std::span<PacketOut> equations, std::span<const std::uint32_t> columns);

  const Kernel& kernel_;
  std::uint32_t unknowns_ = 0;
  std::uint32_t rank_ = 0;
  std::uint32_t dependent_ = 0;
  std::vector<std::uint32_t> columns_;  // The first rank() are taken.
  std::vector<PacketOut> rows_;         // By column.
  std::vector<std::uint32_t> chosen_;   // By column.

  std::size_t waiting_ = 0;
  std::array<PacketOut, kBatch> batch_{};
  std::array<std::uint32_t, kBatch> names_{};
  std::array<PacketOut, kBatch> spare_{};
  PacketBuffer memory_;
};

}  // namespace layercast::inline coding
