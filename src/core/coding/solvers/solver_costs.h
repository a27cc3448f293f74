// What each way of solving costs a phone, with finding and hashing its packets.
#pragma once

#include <cstdint>

#include "core/coding/cost.h"

namespace layercast::inline coding {

// The mean phone, of those that heard the same share of a layer.
struct Hearing {
  std::uint32_t source_packets = 0;
  double lines = 0;    // Of each packet.
  double loss = 0;     // The share that it did not hear.
  double lost = 0;     // Source packets.
  double repairs = 0;  // Heard.
};

// If no source packet is lost.
DecodeCost cost_of_verifying(const Hearing& hearing);

DecodeCost cost_of_random_rows(const Hearing& hearing, Field field, double density);

// Beside so many dense rows.
DecodeCost cost_of_xor_rows(const Hearing& hearing, std::uint32_t weight, std::uint32_t globals);

}  // namespace layercast::inline coding
