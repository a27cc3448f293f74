// How many phones a host can carry, and how a whole rehearsal fits on one machine.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "cluster/sizing/costs.h"
#include "core/scenario/scenario.h"

namespace layercast::inline sizing {

inline constexpr std::uint32_t kMaxReceiversPerHost = 100'000;
inline constexpr double kMostStoredBytes = 2e9;

// All that takes a share of one machine's cores.
struct HostLoad {
  double cores = 1;
  PhoneCost phone;
  std::uint32_t receivers = 1;
  // The hosts that it relays the feed to, with those that it may have to adopt.
  std::uint32_t children = 0;
};

// After the relaying, the processes' own work and some slack.
std::uint32_t phones_that_fit(const Scenario& scenario, const HostLoad& load);

// For so many cores, whose phones need `cores_needed` of them.
std::uint32_t default_receivers(double cores, double cores_needed);
inline std::uint32_t most_receivers(double cores) { return default_receivers(cores, cores); }

// Empty, or a remark for a refusal that names a shorter spread, if late work is much of the cause.
std::string advice_on_late_work(const Scenario& scenario, const PhoneCost& phone);

// For one segment.
struct Costs {
  PhoneCost phone;
  Duration planning{};
  std::size_t stored_plan = 0;  // In bytes.
};

struct ProcessChoice {
  std::optional<std::uint32_t> hosts;
  std::optional<std::uint32_t> receivers_per_host;
};

struct Sizing {
  std::uint32_t hosts = 0;
  std::uint32_t receivers_per_host = 0;
  // With slack, for these hosts and receivers. 0 when the processes alone are too many.
  std::uint32_t phones_that_fit = 0;
  // What runs out first, in words.
  std::string limit;
  // What to change when no smaller crowd would help.
  std::string remedy = "fewer hosts and receivers";
};

// Keeps what the user chose, and fills in the rest. The first measures the costs here.
Sizing size_for(const Machine& machine, const Planner& planner, const ProcessChoice& choice);
Sizing size_for(const Machine& machine, const Scenario& scenario, const Costs& costs,
                const ProcessChoice& choice);

// Throws MachineFailure if the disk that would hold `out` is too small for the operator's files,
// and for all the nodes' too if `is_local`.
void check_disk(const Scenario& scenario, const Path& out, bool is_local);

// Throws BadInput if the run's plans would be more than the store is meant to hold.
void check_store(const Planner& planner, double most_bytes = kMostStoredBytes);

// Throws MachineFailure if segments would go on air faster than any store can commit their plans.
void check_pace(const Scenario& scenario);

}  // namespace layercast::inline sizing
