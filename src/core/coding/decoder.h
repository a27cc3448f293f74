// Recovers a layer's lost source packets. Received packets are read where they lie, and only lost
// ones are written. A layer is recovered exactly when its packets have full rank, and then from as
// many repair packets as it lost source packets.
#pragma once

#include "core/coding/solvers/solvers.h"

namespace layercast::inline coding {

// Keeps nothing from one layer to the next but scratch memory.
class Decoder {
 public:
  explicit Decoder(const Kernel& kernel, Scratch scratch = Scratch::kAmple)
      : solvers_(kernel, scratch) {}

  // If the rank is full, points each lost source at its bytes, which it puts in `recovered`.
  DecodeWork decode(RepairRows& rows, const HeardLayer& heard, PacketBuffer& recovered) {
    solvers_.context.start(heard, recovered);
    if (!heard.lost.empty())
      std::visit([&](const auto& its) { its.solve(solvers_, rows); }, rows.parameters().rows);
    return solvers_.context.work;
  }

 private:
  Solvers solvers_;
};

}  // namespace layercast::inline coding
