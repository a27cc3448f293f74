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

struct ScratchRange {
  std::size_t begin = 0;
  std::size_t end = 0;
};

class XorProgram {
 public:
  XorProgram(const Kernel& kernel, Scratch allowed) : kernel_(kernel), free_(kernel, allowed) {}

  // It can run only if the rank is full. It then names the source packets that the phone heard, and
  // one repair packet for each that it lost. It writes to no scratch strip that is `in_use`.
  DecodeWork write(const XorSystem& system, RepairRows& rows,
                   std::span<const std::uint32_t> dense_heard, StripPackets& packets,
                   PacketBuffer& scratch, ScratchRange in_use);

  // From now on it reads one place for another.
  void substitute(Place shared, Place own);

  ScratchRange scratch() const { return scratch_; }
  // A run is these sums, which anybody may do, and then the rest.
  Sums first_sums() const { return first_sums_; }
  void run_rest(PacketOut base, std::size_t lines) {
    if (!stages_.empty()) run_stages(base, lines);
  }
  // Where each source packet lies after a run.
  std::span<const Place> sources() const { return std::span(places_).first(places_.size() - 1); }

 private:
  // Sums of the same number of terms.
  struct Stage {
    std::size_t end;  // In `code_`.
    std::size_t terms;
  };

  Place new_scratch() { return shape_.of_scratch(scratch_.end++); }
  void run_stages(PacketOut base, std::size_t lines);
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
  ScratchRange scratch_;
  std::uint64_t terms_ = 0;
  std::vector<Place> places_;  // By column, and then zeros for a gap.
  std::vector<Place> code_;    // Each sum's terms, and then its output.
  Sums first_sums_;
  std::vector<Stage> stages_;  // After the first sums. One of no terms stands for step 3.
  std::vector<Place> shared_;  // For each inactive unknown, what its bit stands for.
  std::vector<Place> tables_;
  FreeUnknowns free_;
};

}  // namespace layercast::inline coding
