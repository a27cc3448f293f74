// What one layer costs a phone, for choosing among codes. The same on every CPU.
#pragma once

#include <cstdint>

#include "core/coding/code.h"

namespace layercast::inline coding {

// The mean number of packets that a phone scales and adds to recover `lost` of the source packets,
// having heard `repairs` repair packets. None if those are too few, since it does not try.
double multiply_adds(const LayerCode& code, std::uint32_t source_packets, double lost,
                     double repairs);

// The mean time for that, with finding the packets and hashing them. Its constants are those of
// the GFNI kernel on a 3 GHz core; bench/run compares it with measurements.
double decode_ns(const LayerCode& code, std::uint32_t source_packets, double lost, double repairs,
                 std::uint32_t packet_bytes);

}  // namespace layercast::inline coding
