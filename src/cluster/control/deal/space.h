// Whether a cluster has the memory and the disks for a run. It touches no socket or clock.
#pragma once

#include <optional>
#include <span>

#include "cluster/control/deal/machines.h"
#include "core/scenario/run_settings.h"

namespace layercast::inline control {

// Nodes under one limit on memory must fit it together. Two store members must have room for the
// plans, each of which takes `stored_plan` bytes, and two collectors for the reports.
std::optional<Shortage> refuse_space(const RunSettings& settings, std::size_t stored_plan,
                                     std::span<const MusteredNode> nodes);

}  // namespace layercast::inline control
