// One phone's solution of a layer with XOR rows, as a short program for any strip of its packets.
//
//   1. Recover each step's packet from its row, as if the inactive unknowns were zero.
//   2. Add up what that leaves of the pivots' rows.
//   3. With a shortfall, find the free unknowns from dense rows.
//   4. Add their shares of 2 and 3 to the packets that 1 left wrong.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/coding/solvers/decode_context.h"
#include "core/coding/solvers/free_unknowns.h"
#include "core/coding/solvers/strip_packets.h"
#include "core/coding/solvers/xor_system.h"

namespace layercast::inline coding {

class XorProgram {
 public:
  XorProgram(const Kernel& kernel, Scratch allowed) : kernel_(kernel), free_(kernel, allowed) {}

  // It can run only if the rank is full. It then names the source packets that the phone heard, and
  // one repair packet for each that it lost.
  DecodeWork write(const XorSystem& system, RepairRows& rows,
                   std::span<const std::uint32_t> dense_heard, StripPackets& packets,
                   PacketBuffer& scratch);

  std::size_t scratch() const { return scratch_; }
  void run(PacketOut base, std::size_t lines);
  // Where each source packet lies after a run.
  std::span<const Place> sources() const { return std::span(places_).first(places_.size() - 1); }

 private:
  // Sums of the same number of terms.
  struct Stage {
    std::size_t end;  // In `code_`.
    std::size_t terms;
  };

  Place new_scratch() { return shape_.of_scratch(scratch_++); }
  Place* open_stage(std::size_t sums, std::size_t terms);
  void close_stage(const Place* end, std::size_t terms);
  void add_steps(const XorSystem& system, const XorMatrix& matrix, StripPackets& packets);
  void add_pivots(const XorSystem& system, const XorMatrix& matrix, StripPackets& packets);
  void add_free_unknowns(std::span<const std::uint32_t> chosen,
                         std::span<const std::uint32_t> dense_heard, StripPackets& packets);
  void make_tables();
  void add_shares(const XorSystem& system);

  const Kernel& kernel_;
  StripShape shape_;
  std::size_t scratch_ = 0;
  std::uint64_t terms_ = 0;
  std::vector<Place> places_;  // By column, and then zeros for a gap.
  std::vector<Place> code_;    // Each sum's terms, and then its output.
  std::vector<Stage> stages_;  // One of no terms stands for step 3.
  std::vector<Place> shared_;  // For each inactive unknown, what its bit stands for.
  std::vector<Place> tables_;
  FreeUnknowns free_;
};

}  // namespace layercast::inline coding
