#pragma once

#include "core/channel/block_sampler.h"
#include "core/coding/plan.h"
#include "core/scenario/scenario.h"

namespace layercast::inline results {

// How much the variance of one phone's misses, over all the spots and starts that it might be
// dealt, exceeds that of independent misses, for each segment. 0 for a group without a trace.
//
// It sends the plan once round each spot's loop, and takes a layer as decoded if as many packets
// are heard as it has source packets. Shared fades and events are left out.
double trace_variance(const Scenario& scenario, const Group& group, const Plan& plan,
                      const BlockSampler& sampler);

}  // namespace layercast::inline results
