// Recovers a layer's lost source packets. Received packets are read where they lie, and only lost
// ones are written. A layer is recovered exactly when its packets have full rank, and then from as
// many repair packets as it lost source packets.
#pragma once

#include "core/coding/dense_decoder.h"
#include "core/coding/sparse_decoder.h"

namespace layercast::inline coding {

// Keeps nothing from one layer to the next but scratch memory.
class Decoder {
 public:
  explicit Decoder(const Kernel& kernel, Scratch scratch = Scratch::kAmple)
      : bench_(kernel, scratch) {}

  // If the rank is full, points each lost source at its bytes, which it puts in `recovered`.
  DecodeWork decode(RepairRows& rows, const HeardLayer& heard, PacketBuffer& recovered) {
    bench_.start(heard, rows.recipe().field, recovered);
    if (heard.lost.empty()) return bench_.work;
    if (rows.suits_peeling()) {
      sparse_.decode(rows.sparse(bench_.allowed));
    } else {
      dense_.decode(rows);
    }
    return bench_.work;
  }

 private:
  Workbench bench_;
  DenseDecoder dense_{bench_};
  SparseDecoder sparse_{bench_};
};

}  // namespace layercast::inline coding
