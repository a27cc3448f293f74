#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/base/bytes.h"
#include "core/coding/air.h"
#include "core/coding/plan.h"

namespace layercast::inline coding {

// Each layer's length and checksum, as this plan records them. Its own contents are not read.
std::vector<LayerContent> contents_of(const Plan& plan, std::span<const Bytes> layers);

// Every packet of one segment: a pure function of the plan and the source.
class EncodedSegment {
 public:
  // The layers must be those of the plan: contents_of(plan, layers) == plan.contents.
  // With an appendix for each layer, such as its signature, each packet ends in a share of that. It
  // is coded as the trailer is, and leaves the bytes before it as they were. Phones cannot play
  // such a segment's air().
  EncodedSegment(const Plan& plan, std::span<const Bytes> layers,
                 std::span<const Bytes> appendices = {});

  // The label, the header and the payload. Empty for an idle slot.
  ByteView packet(std::uint32_t slot) const;

  // Valid while this object lives.
  SegmentAir air() const;

 private:
  RunId run_;
  std::uint32_t segment_;
  std::uint32_t packet_bytes_;
  std::vector<SlotState> slots_;
  std::vector<std::uint32_t> payload_bytes_;  // By slot.
  AlignedBytes packets_;
};

}  // namespace layercast::inline coding
