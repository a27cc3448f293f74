// The limit that an encoder keeps each segment within, and what that takes from the video.
#pragma once

#include <cstdint>
#include <optional>

#include "core/scenario/scenario.h"

namespace layercast::inline scenario {

// The segment's weighted packets, rounded up. It is within the cap if they are at most its slots.
std::uint32_t weighted_slots(const Cap& cap, const LayerSizes& sizes);

// All layers scaled alike, so that the largest has these bytes. They are rounded up, so a layer is
// empty only if it was.
LayerSizes with_largest_layer(LayerSizes sizes, std::uint32_t bytes);

// Scaled down no further than the cap demands.
LayerSizes cut_to_cap(const Cap& cap, LayerSizes sizes);

// The weighted slots of the heaviest uncut segment. The scenario must have a cap.
std::uint32_t slots_that_cut_nothing(const Scenario& scenario);

struct Trimmed {
  std::uint32_t segments = 0;
  // A share of the run's bytes.
  double bytes_kept = 1;
  // The largest share of its bytes that one segment loses.
  double worst_cut = 0;
};

// Nothing without a cap.
std::optional<Trimmed> trimmed_by_cap(const Scenario& scenario);

// With the fewest slots in its cap, if it has one, that keep `keep_bytes`. The weights stay.
Scenario with_cap_tightened(Scenario scenario);

}  // namespace layercast::inline scenario
