// All phones hear the same repair packets, so a segment whose coefficients fell badly fails many
// of them at once. That changes no phone's odds, but it does change the luck of a short run.
#pragma once

#include <span>

#include "core/coding/code.h"

namespace layercast::inline planner {

// Segments are taken to be either fine or spoilt for a fixed share of a group.
struct BadDraw {
  double chance = 0;
  double share = 0;
};

// Matches the second and third moment of the share that a segment's coefficients fail. Phones fail
// on the same dependency exactly when one phone that heard all their packets would, which gives
// those moments. For this purpose packets are lost independently, with chance `loss`.
BadDraw bad_draw(std::span<const LayerAllocation> layers, double loss);

}  // namespace layercast::inline planner
