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
  void start(std::span<const Place> sources);
  // They may be changed until add_xor_rows(), and after the last step they are all true.
  std::span<Place> sources() { return std::span(places_).first(places_.size() - 1); }

  // Steps 1 to 3, given a place for each XOR row. The solver must have no unknown left.
  void add_xor_rows(const XorSolver& solver, std::span<const Place> rows);
  // Step 4, if there is a shortfall, from the first of the `heard` among `rows` that will do. It
  // keeps views of their coefficients. `places` is by row too.
  void add_dense_rows(const XorSolver& solver, RepairRows& rows,
                      std::span<const std::uint32_t> heard, std::span<const Place> places);

  // It can run only if the rank is full.
  const DecodeWork& work() const { return work_; }
  std::size_t scratch() const { return scratch_; }
  void run(PacketOut base);

 private:
  // Sums of the same number of terms.
  struct Batch {
    std::uint32_t end;  // In `code_`.
    std::uint32_t terms;
  };

  Place new_scratch() { return Strips::of_scratch(scratch_++); }
  Place* open_batch(std::size_t sums, std::size_t terms);
  void close_batch(const Place* end, std::size_t terms);
  void add_pivots(const XorSolver& solver, std::span<const Place> rows);
  void make_tables(std::span<const Place> inputs);
  Place* add_shares(Place* out, Place addend, XorSolver::Bits inputs, Place sum) const;
  std::size_t tables() const;
  void trace_free(const XorSolver& solver);
  XorSolver::Bits free_in(std::size_t touched) const;
  void run_batches(PacketOut base, std::size_t first, std::size_t end) const;
  void solve_dense(PacketOut base);

  const Kernel& kernel_;
  DecodeWork work_;
  std::size_t scratch_ = 0;
  std::vector<Place> places_;  // By column, and then zeros for a gap.
  std::vector<Place> code_;    // Each sum's terms, and then its output.
  std::vector<Batch> batches_;
  std::vector<Place> inputs_;
  std::vector<Place> tables_;

  // Only for a shortfall.
  std::vector<std::uint32_t> free_;     // Their columns.
  std::vector<std::uint32_t> touched_;  // The columns of inactive unknowns and late steps.
  std::vector<std::uint64_t> free_in_;  // For each of those, the free unknowns that are part of it.
  Inverter inverter_;
  std::size_t batches_before_dense_ = 0;
  std::vector<const std::uint8_t*> dense_rows_;
  std::vector<std::uint32_t> every_column_;
  // The sources before step 4, and then the dense rows, what is left of them, and the free
  // unknowns.
  std::vector<Place> operands_;
  std::vector<PacketOut> addresses_;  // Of those.
};

}  // namespace layercast::inline coding
