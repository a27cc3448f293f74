// Chooses, among each layer's options, the codes that are fastest to decode.
#pragma once

#include <span>
#include <vector>

#include "core/coding/plan.h"
#include "core/planner/code_options.h"

namespace layercast::inline planner {

// The most bitrate that decoding speed may cost, as a share of the mean.
inline constexpr double kBitrateForSpeed = 0.0025;

// The harm that the codes may do.
struct Room {
  // The share of the bitrate that moving packets would cost, for the promises to bear the harm.
  double cost_of_making(const Harm& harm) const;

  Harm most;
  // A promise bears this much as the packets stand. For more, packets must move, and each unit of
  // failure then costs this share of the bitrate, which counts towards most.bitrate.
  PerPromise free;
  PerPromise prices;
};

struct Codes {
  // No layer gets more copies than its packets hold.
  Allocation applied_to(Allocation allocation) const;

  std::vector<LayerCode> layers;
  Harm harm;
};

Codes fastest_codes(std::span<const std::vector<CodeOption>> options, const Room& room);

}  // namespace layercast::inline planner
