// The broadcast channel of LTE (PMCH), of Release 9 and as 5G Broadcast (Releases 14 to 17). A
// block takes one subframe of 1 ms.
#pragma once

#include <array>
#include <cstdint>

#include "core/scenario/carriers/standard.h"

namespace layercast::inline scenario {

inline constexpr std::uint32_t kLteFrameMs = 10;
// TS 36.331 gives broadcast up to six subframes of a cell's frame (MBSFN-SubframeConfig), and from
// Release 14 two more. The last two carry the cell's synchronisation.
inline constexpr std::uint32_t kMostLteSubframes = 8;
inline constexpr std::array<double, 5> kLteMhz{3, 5, 10, 15, 20};
inline constexpr std::array<double, 8> k5gBroadcastMhz{3, 5, 6, 7, 8, 10, 15, 20};
inline constexpr double kLteSpacingKhz = 15;
inline constexpr std::array<double, 4> k5gBroadcastSpacingKhz{1.25, 2.5, 7.5, kLteSpacingKhz};
// Higher ones would have a code rate of over 0.98 with subcarriers of 15 kHz.
inline constexpr std::uint32_t kMaxLteMcs = 25;
// A carrier of its own gives one subframe in 40 to cell acquisition.
inline constexpr double k5gBroadcastBlocksPerS = 975;

// An RLC header for unacknowledged mode, of one byte, and a MAC subheader with its length, of up to
// three. Each further IP packet in a block takes a length indicator of 12 bits.
inline constexpr LinkHeaders kLteHeaders{.in_each_block = 4, .of_fragment = 2};

// In both, the arguments must be among those above.
double lte_band_mhz(double mhz);
StandardMode lte_mode(double mhz, double spacing_khz, std::uint32_t mcs);

}  // namespace layercast::inline scenario
