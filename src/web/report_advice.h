// The settings under which a run that lost too much over the air would keep its promises.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "core/scenario/scenario.h"

namespace layercast::inline web {

// An Advice of web/report/types.d.ts, from the search of core/planner/report/run_advice.h.
nlohmann::ordered_json advice_json(const Scenario& scenario);

}  // namespace layercast::inline web
