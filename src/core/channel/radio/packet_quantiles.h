// The law of the least power that any slot of a packet meets, down to chances of 1e-7.
//
// Plain draws give the common quantiles. The rare ones come from subset simulation (Au and Beck,
// 2001): each stage keeps the weakest draws of the one before, and lets them wander by steps that
// keep the Gaussian law and do not leave that tail. journal/decisions/true-fading.md has the
// trials.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "core/channel/radio/phasor.h"

namespace layercast::inline channel {

// A power that depends on independent paths with Clarke's spectrum, each of mean power 1.
struct PowerOfPaths {
  std::size_t paths = 1;
  std::function<float(std::span<const Phasor<float>>)> power_of;
  // Each slot's power is dithered as by dither_at(), at no rarer quantile than this.
  double blur = 1;
  double rarest_dither = 0;
};

struct QuantileSampling {
  // A factor on the draws.
  std::size_t effort = 1;
  // Each stage takes its tail to be so many times as likely as it found.
  double caution = 1;
};

// A row of BandQuantiles. `periods` has each slot's time in Doppler periods, rising from 0.
// It is the same on every CPU.
std::vector<double> packet_quantiles(const PowerOfPaths& power, std::span<const double> periods,
                                     QuantileSampling sampling);

}  // namespace layercast::inline channel
