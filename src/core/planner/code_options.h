// The codes that each layer could be sent in. Repeated source packets leave less to solve, and
// sparse repair packets solve it in fewer steps. Both fail a little more often than a dense code.
#pragma once

#include <vector>

#include "core/coding/plan.h"
#include "core/planner/crowd.h"
#include "core/planner/examiner.h"
#include "core/scenario/scenario.h"

namespace layercast::inline planner {

// What weaker codes cost. The harms of several layers add up to no less than their joint harm.
struct Harm {
  Harm& operator+=(const Harm& other);
  bool exceeds(const Harm& most) const;

  double bitrate = 0;  // As a share of the mean.
  PerPromise failure;  // What is added to each promise's chance of failure.
};

struct CodeOption {
  LayerCode code;
  double nanoseconds = 0;  // For the mean phone.
  Harm harm;
};

// For each layer, its present code and then every other that does at most the given harm, with
// the same packets in the same slots. Sampled on the crowd and on the promises' search paths.
std::vector<std::vector<CodeOption>> code_options(const Scenario& scenario, const LayerSizes& sizes,
                                                  const Crowd& crowd, Examiner& examiner,
                                                  const Allocation& allocation, const Harm& most);

// For each layer, over all phones.
std::vector<double> mean_multiply_adds(const Crowd& crowd, const Allocation& allocation);

}  // namespace layercast::inline planner
