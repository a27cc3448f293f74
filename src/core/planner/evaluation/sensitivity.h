// How a phone's failure answers to each layer's number of packets. It only steers the search.
#pragma once

#include <span>
#include <vector>

#include "core/planner/evaluation/joint_failure.h"

namespace layercast::inline planner {

struct Sensitivity {
  // Of the layer by itself. It is 0 only for an empty one.
  double failure = 0;
  // How much its log_hazard() falls with one more packet.
  double decay = 0;
  // The share of the paths on which it is nearly decided, on which all the other layers decode.
  double pivotal = 1;
};

// For each layer.
std::vector<Sensitivity> sensitivities(std::span<const LayerResult> results);

}  // namespace layercast::inline planner
