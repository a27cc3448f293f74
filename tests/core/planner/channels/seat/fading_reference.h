// True fading the slow way, which shares no code with the product: exact Gaussian paths for every
// tap and antenna, and effective SINR mapping over the whole band in every slot.
#pragma once

#include <cstddef>
#include <string>
#include <vector>

namespace layercast {

struct ReferenceLink {
  double doppler_hz = 0;
  double rician_k = 0;
  std::string profile = "flat";
  int antennas = 1;
  double correlation = 0;
  // The mean SINR after combining, less the SINR for 10% BLER.
  double margin_db = 0;
  double code_rate = 0.5;
};

// The share of the paths that hear fewer than `needed` of the packets at these times.
double reference_failure(const ReferenceLink& link, const std::vector<double>& ms,
                         std::size_t needed, std::size_t paths);

}  // namespace layercast
