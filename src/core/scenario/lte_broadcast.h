// The broadcast channel of LTE (PMCH), with subcarriers of 15 kHz. A slot is one subframe of 1 ms.
#pragma once

#include <array>
#include <cstdint>

namespace layercast::inline scenario {

inline constexpr std::uint32_t kLteFrameMs = 10;
inline constexpr std::array<std::uint32_t, 5> kLteMhz{3, 5, 10, 15, 20};
// Higher ones would have a code rate of over 0.98 on this channel.
inline constexpr std::uint32_t kMaxLteMcs = 25;

// In each transport block: an RLC header for unacknowledged mode, of one byte, and a MAC subheader
// with its length, of up to three.
inline constexpr std::uint32_t kLteRlcAndMacBytes = 4;

// A subframe's transport block. `mhz` must be one of kLteMhz.
std::uint32_t lte_block_bytes(std::uint32_t mhz, std::uint32_t mcs);

// The block's bits over those of the subframe's data elements.
double lte_code_rate(std::uint32_t mhz, std::uint32_t mcs);

// An estimate of the SINR for 10% BLER without fading, to 0.01 dB: 4.5 dB above Shannon's limit for
// the block's bits on the subframe's data elements. See journal/decisions/carrier.md.
double lte_threshold_db(std::uint32_t mhz, std::uint32_t mcs);

}  // namespace layercast::inline scenario
