// Multicast on Wi-Fi, at the OFDM rates of 802.11a and 802.11g. Each packet is one frame, which
// nobody acknowledges.
#pragma once

#include <array>
#include <cstdint>

#include "core/scenario/carriers/standard.h"

namespace layercast::inline scenario {

inline constexpr std::array<double, 8> kWifiRates{6, 9, 12, 18, 24, 36, 48, 54};
inline constexpr double kWifiMhz = 20;
inline constexpr double kWifiSpacingKhz = 312.5;
inline constexpr double kWifiBandMhz = 52 * kWifiSpacingKhz / 1000;

// Of 802.11a, with the preamble. The rate is in Mbit/s, and must be among those above.
std::uint32_t wifi_frame_us(double rate, std::uint32_t frame_bytes);

// Its block is an IP packet of the MTU. The frame's own headers take air time instead.
StandardMode wifi_mode(double rate);

}  // namespace layercast::inline scenario
