// Chooses the codes that are cheapest to decode: repeated source packets leave less to solve, and
// sparse repair packets solve it in fewer steps. Both fail a little more often than a dense code.
#pragma once

#include <vector>

#include "coding/plan.h"
#include "planner/crowd.h"
#include "planner/examiner.h"
#include "scenario/scenario.h"

namespace layercast {

// The most bitrate that decoding speed may cost, as a share of the mean.
inline constexpr double kBitrateForSpeed = 0.0025;

// What the codes may give up.
struct Slack {
  double bitrate = 0;  // As a share of the mean.
  PerPromise failure;  // What may be added to each promise's chance of failure.
};

// Weighs every code of every layer once, on the crowd and on each promise's search paths.
class CodeSearch {
 public:
  CodeSearch(const Scenario& scenario, const LayerSizes& sizes, const Crowd& crowd,
             Examiner& examiner, const Allocation& allocation, const Slack& most);

  // The same packets in the same slots, within a slack no greater than `most`. It adds up the
  // layers' harms, which errs on the safe side, but is no certificate.
  Allocation cheapest(const Slack& slack) const;

  struct Option {
    LayerCode code;
    double nanoseconds = 0;
    // To the bitrate, and then to each promise.
    std::vector<double> harms;
  };

 private:
  Allocation allocation_;
  std::vector<std::vector<Option>> options_;  // For each layer. Its own code is the first.
};

// For each layer, over all phones.
std::vector<double> mean_multiply_adds(const Crowd& crowd, const Allocation& allocation);

}  // namespace layercast
