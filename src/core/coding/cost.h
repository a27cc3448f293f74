// What one layer costs a phone, for choosing among codes. The same on every CPU. bench/run compares
// it with measurements.
#pragma once

#include <cstdint>

#include "core/coding/code.h"

namespace layercast::inline coding {

struct DecodeCost {
  double multiply_adds = 0;
  double ns = 0;

  DecodeCost& operator+=(const DecodeCost& other) {
    multiply_adds += other.multiply_adds;
    ns += other.ns;
    return *this;
  }
};

// The mean for a phone that heard so many of the layer's packets, with finding and hashing them.
// Nothing if they are too few.
DecodeCost decode_cost(const LayerAllocation& layer, std::uint32_t packet_bytes, double heard);

}  // namespace layercast::inline coding
