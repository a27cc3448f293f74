// What refuses a run whatever its crowd costs.
#pragma once

#include <cstddef>
#include <cstdint>

#include "core/base/files.h"
#include "core/planner/planner.h"
#include "core/scenario/run_settings.h"

namespace layercast::inline control {

inline constexpr std::uint32_t kClusterReceiversPerHost = 40;
inline constexpr std::uint32_t kMaxReceiversPerHost = 100'000;
inline constexpr double kMostStoredBytes = 2e9;
inline constexpr std::size_t kMaxSettingsBytes = 250'000'000;

// Throws MachineFailure if the disk that would hold `out` is too small for a run on this machine.
void check_disk(const Scenario& scenario, std::uint32_t hosts, const Path& out);

// Throws BadInput if the run's plans would be more than the store is meant to hold.
void check_store(const Planner& planner, double most_bytes = kMostStoredBytes);

// Throws BadInput if they would not fit into the one message in which nodes pass them on.
void check_settings(const RunSettings& settings, std::size_t most_bytes = kMaxSettingsBytes);

// Throws MachineFailure if segments would go on air faster than any store can commit their plans.
void check_pace(const Scenario& scenario);

}  // namespace layercast::inline control
