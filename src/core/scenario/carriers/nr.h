// Broadcast on NR's shared channel (MBS, Release 17), below 7 GHz and in one layer. A block takes
// one slot of the whole band.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "core/scenario/carriers/standard.h"

namespace layercast::inline scenario {

inline constexpr std::array<double, 2> kNrSpacingKhz{15, 30};
inline constexpr std::uint32_t kMaxNrMcs = 28;

// A block's first piece has a MAC subheader of three bytes, and an RLC header with an offset, of
// four. A further IP packet has another subheader and RLC header. Each has a PDCP header of two.
inline constexpr LinkHeaders kNrHeaders{.in_each_block = 7, .of_datagram = 2, .of_fragment = 7};

// The bandwidths that have this spacing, rising.
std::vector<double> nr_mhz(double spacing_khz);

// In both, the arguments must be among those above.
double nr_band_mhz(double mhz, double spacing_khz);
StandardMode nr_mode(double mhz, double spacing_khz, std::uint32_t mcs);

// 3GPP TS 38.214, 5.1.3.2, for so many data elements.
std::uint32_t nr_block_bits(std::uint32_t elements, std::uint32_t modulation_bits,
                            double code_rate);

}  // namespace layercast::inline scenario
