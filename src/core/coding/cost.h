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

// A layer with XOR rows that a phone decodes, by its XorOutcome (shortfall.h).
DecodeCost xor_cost(std::uint32_t source_packets, std::uint32_t packet_bytes, double lost,
                    std::uint32_t weight, double shortfall, double inactive = 0);

// With several groups, a layer that a phone decodes costs it layer_cost() once, and group_cost()
// for each group. One that it cannot decode costs next to nothing.

// A group of `size` source packets that lost some, with no local row for `shortfall` of those.
DecodeCost group_cost(std::uint32_t size, std::uint32_t lost, std::uint32_t shortfall,
                      std::uint32_t packet_bytes);

// Finding and hashing the source packets, and solving the sum of the shortfalls from global rows.
// It is the whole cost of a dense layer too, whose shortfall is its lost source packets.
DecodeCost layer_cost(std::uint32_t source_packets, std::uint32_t shortfall,
                      std::uint32_t packet_bytes);

// For any code of one group: the mean number of packets that a phone scales and adds to recover
// `lost` of the source packets, having heard `repairs` repair packets. None if those are too few,
// since it does not try.
double multiply_adds(const LayerCode& code, std::uint32_t source_packets, double lost,
                     double repairs);

// The mean time for that, with finding the packets and hashing them.
double decode_ns(const LayerCode& code, std::uint32_t source_packets, double lost, double repairs,
                 std::uint32_t packet_bytes);

}  // namespace layercast::inline coding
