// The channel of release 0.2.0, in which every chain started afresh with each segment. It is only
// for replaying the runs that it stored, so what it draws must never change.
#pragma once

#include <cstdint>

#include "core/channel/reception.h"
#include "core/scenario/scenario.h"

namespace layercast::inline simulation {

Reception draw_restarting_channel(const Scenario& scenario, std::uint32_t phone,
                                  std::uint32_t segment);

}  // namespace layercast::inline simulation
