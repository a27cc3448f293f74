// The chance that bad luck during events breaks a run that was planned to hold through them.
#pragma once

#include <vector>

#include "core/planner/planner.h"
#include "core/planner/report/prediction.h"
#include "core/scenario/event_channels.h"

namespace layercast::inline planner {

// What `channels` add to the risk of the planner's run. Each counts for the segments that its
// events strike, and fails there as often as the one of `predicted` that covers it.
// `prediction` has the scenario's groups, and then one for each of `predicted`.
double risk_of_events(const Planner& planner, const std::vector<EventChannel>& channels,
                      const std::vector<EventChannel>& predicted, const Prediction& prediction);

}  // namespace layercast::inline planner
