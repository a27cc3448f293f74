// Deals a crowd to a cluster's hosts, by what each can carry. It touches no socket or clock.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "cluster/control/deal/machines.h"
#include "cluster/control/sizing/spare_room.h"
#include "core/scenario/phone_assignment.h"

namespace layercast::inline control {

// The shortage is that of a crowd that does not fit.
struct Dealing : Shortage {
  // These as in RunSettings.
  std::shared_ptr<const Deal> deal;
  std::vector<std::uint32_t> left_out;
  std::vector<std::uint32_t> sharing;
  std::vector<std::uint32_t> machines;
  std::vector<HostRoom> rooms;  // Empty without stand-ins.

  std::uint32_t phones_that_fit = 0;
  // Of those, what still fits if some cores are slower than they were timed. With stand-ins, those
  // are a whole machine's, and the others make up for it.
  double sure_share = 1;
  Duration extra_head_start{};   // The most that a machine needs.
  std::vector<Tenants> tenants;  // Of each machine, without guests.
};

// Of the cluster's `hosts`, those on none of the machines are left out. The others get equal shares
// while that leaves each half of its room, or four fifths with stand-ins, and otherwise shares in
// proportion to their room. A crowd that does not fit is dealt all the same. With stand-ins, it
// fits only if it outlives the loss that was chosen.
Dealing deal_phones(const Scenario& scenario, std::uint32_t hosts, std::uint32_t receivers_per_host,
                    std::span<const ClusterMachine> timed, const StandInChoice& choice = {});

// `most` to a host if the crowd fits those. Otherwise about one to a core, or fewer if those would
// hold each other up. No close call between two timings decides that.
std::uint32_t best_receivers_per_host(const Scenario& scenario, std::uint32_t hosts,
                                      std::uint32_t most, std::span<const ClusterMachine> timed,
                                      const StandInChoice& choice = {});

// Takes the hosts, which are in order, off their machines.
void leave_out(std::span<const std::uint32_t> hosts, std::vector<ClusterMachine>& machines);

}  // namespace layercast::inline control
