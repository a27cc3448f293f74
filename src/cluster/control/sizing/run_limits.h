// What refuses a run whatever its crowd costs.
#pragma once

#include <cstdint>

#include "core/base/files.h"
#include "core/planner/planner.h"
#include "core/scenario/scenario.h"

namespace layercast::inline control {

inline constexpr std::uint32_t kClusterReceiversPerHost = 40;
inline constexpr std::uint32_t kMaxReceiversPerHost = 100'000;
inline constexpr double kMostStoredBytes = 2e9;

// Throws MachineFailure if the disk that would hold `out` is too small for a run on this machine.
void check_disk(const Scenario& scenario, std::uint32_t hosts, const Path& out);

// Throws BadInput if the run's plans would be more than the store is meant to hold.
void check_store(const Planner& planner, double most_bytes = kMostStoredBytes);

// Throws MachineFailure if segments would go on air faster than any store can commit their plans.
void check_pace(const Scenario& scenario);

}  // namespace layercast::inline control
