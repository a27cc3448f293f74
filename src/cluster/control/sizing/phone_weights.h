// A sample of a crowd misses a few dear phones, or overrates them if it meets one. So each group is
// timed apart too, with the phones that it has in the segment, and the sample's time is scaled by
// what it should have held. That is a ratio estimator (Cochran, Sampling Techniques, chapter 6).
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/coding/encoder.h"
#include "core/scenario/moves.h"

namespace layercast::inline control {

class PhoneWeights {
 public:
  // Keeps a reference to the scenario. It times nothing if the segment has only one group.
  PhoneWeights(const Scenario& scenario, const EncodedSegment& segment);

  // What these phones take, in the crowd's mean phones.
  double of(std::span<const std::uint32_t> phones) const;

 private:
  const Scenario& scenario_;
  const Itinerary itinerary_{scenario_};
  const std::uint32_t segment_;
  std::vector<double> by_group_;
};

}  // namespace layercast::inline control
