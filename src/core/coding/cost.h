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
// Nothing if they are too few. The shuffled code is dearest with none to spare.
DecodeCost decode_cost(const LayerAllocation& layer, std::uint32_t packet_bytes, double heard);

// A layer with XOR rows that a phone decodes, by its XorOutcome (shortfall.h).
DecodeCost xor_cost(std::uint32_t source_packets, std::uint32_t packet_bytes, double lost,
                    std::uint32_t weight, double shortfall, double inactive = 0);

// For a random code: the mean number of packets that a phone scales and adds to recover
// `lost` of the source packets, having heard `repairs` repair packets. None if those are too few,
// since it does not try.
double multiply_adds(const LayerCode& code, std::uint32_t source_packets, double lost,
                     double repairs);

// The mean time for that, with finding the packets and hashing them.
double decode_ns(const LayerCode& code, std::uint32_t source_packets, double lost, double repairs,
                 std::uint32_t packet_bytes);

}  // namespace layercast::inline coding
