// Decodes a layer with XOR rows into whole packets, as a batch of one phone.
#pragma once

#include "core/coding/solvers/xor_batch.h"

namespace layercast::inline coding {

class XorDecoder {
 public:
  explicit XorDecoder(DecodeContext& context)
      : context_(context), batch_(context.kernel, context.allowed) {}

  void decode(RepairRows& rows);

 private:
  DecodeContext& context_;
  XorBatch batch_;
};

}  // namespace layercast::inline coding
