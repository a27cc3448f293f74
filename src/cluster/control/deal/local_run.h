// A local run is dealt as a cluster of one machine. What is left to choose is its processes, and
// which of them keep to which CPUs.
#pragma once

#include <cstdint>
#include <optional>

#include "cluster/control/deal/dealer.h"
#include "cluster/control/sizing/cpu_split.h"
#include "core/scenario/scenario.h"

namespace layercast::inline control {

struct ProcessChoice {
  std::optional<std::uint32_t> hosts;
  std::optional<std::uint32_t> receivers_per_host;
  StandInChoice stand_ins;
};

struct Sizing : Dealing {
  std::uint32_t hosts = 0;
  std::uint32_t receivers_per_host = 0;
  CpuSplit cpu_split;
};

// Times this machine as a cluster's are timed, for a host and a tower at once.
Costs measure_here(const Planner& planner, const ProcessChoice& choice);

// Keeps what the user chose, and fills in the rest. It touches no clock.
Sizing size_for(const Machine& machine, const Scenario& scenario, const Costs& costs,
                const ProcessChoice& choice);

}  // namespace layercast::inline control
