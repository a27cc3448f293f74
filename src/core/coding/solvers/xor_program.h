// One phone's solution of a layer with XOR rows, as a short program for any strip of its packets.
//
//   1. Recover each step's packet from its row, as if the inactive unknowns were zero.
//   2. Add up what that leaves of the pivots' rows. Sums of those give the pivots' unknowns.
//   3. Add their shares to the late steps' packets.
//   4. With a shortfall, solve for the free unknowns from what is left of the dense rows, and add
//      their shares too.
#pragma once

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "core/coding/rows/repair_rows.h"
#include "core/coding/solvers/decode_context.h"
#include "core/coding/solvers/xor_solver.h"
#include "core/field/strips.h"

namespace layercast::inline coding {

class XorProgram {
 public:
  explicit XorProgram(const Kernel& kernel) : kernel_(kernel), inverter_(kernel) {}

  // Begins a program with these places of the source packets. Those of lost ones are not read.
  // Programs of an even and an odd `turn` use different scratch.
  void start(std::span<const Place> sources, std::size_t turn);
  // They may be changed until add_xor_rows(), and after the last step they are all true.
  std::span<Place> sources() { return std::span(places_).first(columns_); }
  // The same, as StripChecksum takes them.
  std::span<const Place> blocks() const {
    return {places_.data(), round_up(columns_, kBlockStrips)};
  }

  // Steps 1 to 3, given a place for each XOR row. The solver must have no unknown left.
  void add_xor_rows(const XorSolver& solver, std::span<const Place> rows);
  // Step 4, if there is a shortfall, from the first of the `heard` among `rows` that will do. It
  // keeps views of their coefficients. `places` is by row too.
  void add_dense_rows(const XorSolver& solver, RepairRows& rows,
                      std::span<const std::uint32_t> heard, std::span<const Place> places);

  // It can run only if the rank is full.
  const DecodeWork& work() const { return work_; }
  std::size_t scratch() const { return scratch_; }
  // To run it is to add those, and then to finish.
  Sums first_sums() const { return {code_.data(), before_dense_}; }
  void finish(PacketOut base) {
    if (!free_.empty()) solve_dense(base);
  }
  void run(PacketOut base);

 private:
  Place new_scratch() { return Strips::of_scratch(std::exchange(scratch_, scratch_ + 2)); }
  // Makes room for so many sums of so many terms.
  void reserve(std::size_t sums, std::size_t terms);
  // Appends a sum of `term(0)` to `term(terms - 1)`.
  void add_sum(Place output, std::size_t terms, const auto& term);
  void add_pivots(const XorSolver& solver, std::span<const Place> rows);
  void make_tables(std::span<const Place> inputs);
  void add_shares(Place addend, XorSolver::Bits inputs, Place sum);
  std::size_t tables() const;
  void trace_free(const XorSolver& solver);
  XorSolver::Bits free_in(std::size_t touched) const;
  void solve_dense(PacketOut base);

  const Kernel& kernel_;
  DecodeWork work_;
  std::size_t scratch_ = 0;
  std::size_t columns_ = 0;
  std::vector<Place> places_;  // By column, and then zeros for a gap and a whole block.
  std::vector<Pair> code_;
  std::size_t code_size_ = 0;
  std::size_t before_dense_ = 0;
  std::vector<Place> inputs_;
  std::vector<Place> tables_;

  // Only for a shortfall.
  std::vector<std::uint32_t> free_;     // Their columns.
  std::vector<std::uint32_t> touched_;  // The columns of inactive unknowns and late steps.
  std::vector<std::uint64_t> free_in_;  // For each of those, the free unknowns that are part of it.
  std::vector<std::uint64_t> changed_;
  Inverter inverter_;
  std::vector<const std::uint8_t*> dense_rows_;
  std::vector<std::uint32_t> every_column_;
  // The sources before step 4, and then the dense rows, what is left of them, and the free
  // unknowns.
  std::vector<Place> operands_;
  std::vector<PacketOut> addresses_;  // Of those.
};

}  // namespace layercast::inline coding
