// Decodes loose packets of the XOR code into whole packets: it solves the rows heard, and runs that
// program over each strip.
#pragma once

#include <vector>

#include "core/coding/solvers/xor_program.h"

namespace layercast::inline coding {

class XorDecoder {
 public:
  explicit XorDecoder(DecodeContext& context)
      : context_(context), program_(context.kernel), strips_(context.kernel) {}

  void decode(RepairRows& rows);

 private:
  void place_packets(const RepairRows& rows);

  DecodeContext& context_;
  XorSolver solver_;
  XorProgram program_;
  Strips strips_;
  std::vector<PacketIn> packets_;
  // Strips::kZeros for a packet that was not heard.
  std::vector<Place> sources_;
  std::vector<Place> repairs_;
  std::vector<Place> xor_rows_;
  std::vector<std::uint32_t> xor_heard_;
  std::vector<std::uint32_t> dense_heard_;
};

}  // namespace layercast::inline coding
