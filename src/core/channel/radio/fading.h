// How a group's signal fades, as the scenario describes it.
#pragma once

#include <array>
#include <compare>
#include <string_view>
#include <vector>

namespace layercast::inline channel {

// The tapped delay lines are those of 3GPP TS 38.101-4, annex B.2.1.
enum class DelayProfile { kFlat, kTdlA30, kTdlB100, kTdlC300 };
inline constexpr std::array<std::string_view, 4> kProfileNames{"flat", "tdl-a30", "tdl-b100",
                                                               "tdl-c300"};

constexpr std::string_view name_of(DelayProfile profile) {
  return kProfileNames[static_cast<std::size_t>(profile)];
}

// A phone's antennas, which it combines by maximal ratio.
struct Antennas {
  static constexpr int kMost = 4;

  auto operator<=>(const Antennas&) const = default;

  int count = 1;
  // Of the scattered field at any two.
  double correlation = 0;
  // Whether a seat's SINR is that of each antenna, and not the mean after combining.
  bool each_has_the_sinr = false;
};

// Rice fading with Clarke's spectrum. The line of sight has neither a delay nor a Doppler shift.
struct Fading {
  auto operator<=>(const Fading&) const = default;

  double doppler_hz = 0;
  double rician_k = 0;  // Linear, up to 100.
  DelayProfile profile = DelayProfile::kFlat;
  // What a packet's subcarriers span.
  double band_mhz = 9;
};

// How the flat branches of wideband.h stand in for a profile, in dB from the mean power. The first
// row has rising quantiles of their least power in a packet. Each further row has the same
// quantiles of the highest threshold that one mode could have and still decode the packet.
using BandQuantiles = std::vector<std::vector<double>>;
inline constexpr std::size_t kBandQuantiles = 47;
inline constexpr std::size_t kBandQuantilesOfFormat6 = 29;

}  // namespace layercast::inline channel
