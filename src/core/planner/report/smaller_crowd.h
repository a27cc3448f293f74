// Whether fewer phones would tell the same.
#pragma once

#include <cstdint>
#include <optional>

#include "core/planner/planner.h"

namespace layercast::inline planner {

// A round crowd, at most half of the scenario's, in which each group's chance of missing its
// promise under the same plans is the same to within kAcceptedRisk. Each group keeps enough phones
// and outcomes for its share to be worth reading. Nothing where the planner cannot tell: it sees no
// events, and a short trace may hide what luck does.
std::optional<std::uint32_t> smaller_crowd(const Planner& planner);

}  // namespace layercast::inline planner
