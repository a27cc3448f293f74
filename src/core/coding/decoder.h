// Recovers a layer's lost source packets. Received packets are read where they lie, and only lost
// ones are written. A layer is recovered exactly when its packets have full rank, and then from as
// many repair packets as it lost source packets.
#pragma once

#include "core/coding/solvers/dense_decoder.h"
#include "core/coding/solvers/sparse_decoder.h"
#include "core/coding/solvers/xor_decoder.h"

namespace layercast::inline coding {

// Keeps nothing from one layer to the next but scratch memory.
class Decoder {
 public:
  explicit Decoder(const Kernel& kernel, Scratch scratch = Scratch::kAmple)
      : context_(kernel, scratch) {}

  // If the rank is full, points each lost source at its bytes, which it puts in `recovered`.
  DecodeWork decode(RepairRows& rows, const HeardLayer& heard, PacketBuffer& recovered) {
    context_.start(heard, rows.parameters().field, recovered);
    if (heard.lost.empty()) return context_.work;
    if (rows.parameters().weight > 0) {
      xor_.decode(rows);
    } else if (rows.suits_peeling()) {
      sparse_.decode(rows.sparse(context_.allowed));
    } else {
      dense_.decode(rows);
    }
    return context_.work;
  }

 private:
  DecodeContext context_;
  DenseDecoder dense_{context_};
  SparseDecoder sparse_{context_};
  XorDecoder xor_{context_};
};

}  // namespace layercast::inline coding
