// The settings under which a run that lost too much over the air would keep its promises.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "core/scenario/scenario.h"

namespace layercast::inline web {

// An Advice of web/report/types.d.ts. It changes only how the video is sent, never a channel or an
// event, and has been planned as it is given. That costs as much as a few calls of `plan`, and
// hundreds where events call for a huge budget.
//
// 1. Plan for the channels that the phones really had, with one more group for each that events
//    made. Leave out those of the latter for which no budget is enough.
// 2. The planner never sees events. So if there are any, fix that plan's packets, modes and spread
//    in the settings, with a dense code. Layers that nobody is promised keep their packets.
// 3. Plan the scenario under those settings, and predict that plan on every channel. Add slots
//    until all keep their promises, at a small risk if that can be had.
nlohmann::ordered_json advice_json(const Scenario& scenario);

}  // namespace layercast::inline web
