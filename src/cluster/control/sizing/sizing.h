// How a rehearsal fits on one machine.
#pragma once

#include <cstdint>
#include <optional>

#include "cluster/control/sizing/capacity.h"
#include "cluster/control/sizing/cpu_split.h"
#include "cluster/control/sizing/spare_room.h"
#include "core/scenario/scenario.h"

namespace layercast::inline control {

inline constexpr std::uint32_t kClusterReceiversPerHost = 40;
inline constexpr std::uint32_t kMaxReceiversPerHost = 100'000;
inline constexpr double kMostStoredBytes = 2e9;

struct ProcessChoice {
  std::optional<std::uint32_t> hosts;
  std::optional<std::uint32_t> receivers_per_host;
  StandInChoice stand_ins;
};

// The shortage is that of a crowd that does not fit.
struct Sizing : Shortage {
  std::uint32_t hosts = 0;
  std::uint32_t receivers_per_host = 0;
  // With slack, for these hosts and receivers. 0 when the processes alone are too many.
  std::uint32_t phones_that_fit = 0;
  CpuSplit cpu_split;
  Duration extra_head_start{};
  std::vector<HostRoom> rooms;  // As in RunSettings. Empty without stand-ins.
};

// Keeps what the user chose, and fills in the rest. The first measures the costs here.
Sizing size_for(const Machine& machine, const Planner& planner, const ProcessChoice& choice);
Sizing size_for(const Machine& machine, const Scenario& scenario, const Costs& costs,
                const ProcessChoice& choice);

// Throws MachineFailure if the disk that would hold `out` is too small for a run on this machine.
void check_disk(const Scenario& scenario, std::uint32_t hosts, const Path& out);

// Throws BadInput if the run's plans would be more than the store is meant to hold.
void check_store(const Planner& planner, double most_bytes = kMostStoredBytes);

// Throws MachineFailure if segments would go on air faster than any store can commit their plans.
void check_pace(const Scenario& scenario);

}  // namespace layercast::inline control
