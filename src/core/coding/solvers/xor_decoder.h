// Decodes a layer with XOR rows into whole packets, as a batch of one phone.
#pragma once

#include "core/coding/solvers/xor_batch.h"

namespace layercast::inline coding {

class XorDecoder {
 public:
  explicit XorDecoder(DecodeContext& context)
      : context_(context), batch_(context.kernel, context.allowed) {}

  // It uses only the rows on offer, which are some of those heard.
  void decode(RepairRows& rows, std::span<const std::uint32_t> offered);

 private:
  DecodeContext& context_;
  XorBatch batch_;
  std::vector<std::uint64_t> offered_;
};

}  // namespace layercast::inline coding
