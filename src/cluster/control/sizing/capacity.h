// What one machine can carry. A local run and each machine of a cluster are judged by these rules.
// They touch no clock. The figures are from journal/decisions/run-sizing.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "cluster/control/sizing/costs.h"

namespace layercast::inline control {

// The share of a core's time, or of a margin, that may be filled. The rest is slack.
inline constexpr double kUsableShare = 0.8;

// Of a crowd that fits, what still does when a neighbour on the same physical core slows it down.
inline constexpr double kSureShare = 0.6;

// The same two for a machine. Only a few of its cores are slow at once, and the kernel moves
// receivers off those. So a large one runs fuller. See journal/decisions/full-machines.md.
double usable_share(double cores);
double sure_share(double cores);
inline double fitted_share(double cores) { return usable_share(cores) * sure_share(cores); }

struct Shortage {
  std::string limit;  // What runs out first.
  // What to change when no smaller crowd would help.
  std::string remedy = "fewer hosts and receivers";
  bool is_for_waking = false;  // Nothing is amiss but the receivers' own work.
};

// All that shares a machine.
struct Tenants {
  std::uint32_t stores = 0;
  std::uint32_t towers = 0;
  std::uint32_t collectors = 0;
  std::uint32_t hosts = 0;
  // Those of the feed that come in or go out, with the ones that it may have to take over.
  std::uint32_t streams = 0;
  // Of all its hosts.
  std::uint32_t receivers = 0;
  std::uint32_t phones = 0;
  double cores_for_restarts = 0;  // Hosts keep off these.
  // With stand-ins. They sleep until there are guests, of which they may have so many.
  std::uint32_t guest_receivers = 0;
  std::uint32_t guests = 0;

  std::uint32_t back_end() const { return stores + towers + collectors; }
};

// The same, as a run with stand-ins has them on so many cores.
Tenants with_guest_receivers(Tenants tenants, double cores);

// In cores.
struct Load {
  double back_end = 0;
  double nodes = 0;   // All that the back end and the hosts take from the phones.
  double open = 0;    // What that leaves to the receivers.
  double usable = 0;  // The same, with slack.
  double waking = 0;  // What the receivers need of it beside their phones.
  double for_phones = 0;
};

Load load_on(double cores, const Scenario& scenario, const Costs& costs, const Tenants& tenants);

// For phones that may fill this share of so many cores: one to a core, or as many as keep pace even
// on slow cores.
double receivers_to_fill(double cores, double share);

// For a machine whose phones need so many cores in their dearest segment: see
// Scenario::extra_head_start. A light crowd makes up for a stall within its frame, and gets none.
Duration extra_head_start_for(const Scenario& scenario, const Load& load, double phones_cores);

// Why the nodes could not keep time even with no phones.
std::optional<Shortage> refuse_nodes(double cores, const Scenario& scenario, const Costs& costs,
                                     const Tenants& tenants);
// Why no phone could keep time there on these receivers. That includes the nodes' reasons.
std::optional<Shortage> refuse_receivers(double cores, const Scenario& scenario, const Costs& costs,
                                         const Tenants& tenants);

double cores_for(const Scenario& scenario, Duration each_segment);
double cores_for_a_stream(const Scenario& scenario);
// What so many receivers need beside their phones.
double cores_to_wake(const Scenario& scenario, double receivers, Duration block);

// In bytes, beside what the back end holds when idle. `settings` is the length of their text.
double memory_for(const Scenario& scenario, std::size_t stored_plan, std::size_t settings,
                  const Tenants& tenants);
std::optional<Shortage> refuse_memory(double needed, std::uint64_t free);

// In bytes, on one collector: see journal/decisions/batches.md.
double disk_for_reports(const Scenario& scenario, std::uint32_t hosts);

// Each takes about a byte a slot.
double plans_held_by_tower(const Scenario& scenario);

}  // namespace layercast::inline control
