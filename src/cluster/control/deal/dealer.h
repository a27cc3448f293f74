// Deals a crowd to a cluster's hosts, by what each can carry. It touches no socket or clock.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "cluster/control/sizing/room.h"
#include "core/scenario/phone_assignment.h"

namespace layercast::inline control {

// Hosts that share their cores share their room, in equal parts.
struct HostMachine {
  MachineSpeed speed;
  std::vector<std::uint32_t> hosts;  // At least one.
  std::uint32_t towers = 0;
  std::uint32_t back_end_nodes = 0;  // With the towers.
};

struct Dealing {
  // These three as in RunSettings.
  std::shared_ptr<const Deal> deal;
  std::vector<std::uint32_t> left_out;
  std::vector<std::uint32_t> sharing;
  // If that is fewer than the crowd, `limit` says why.
  std::uint32_t phones_that_fit = 0;
  std::string limit;
};

// Of the cluster's `hosts`, those on none of the machines are left out. The others get equal shares
// while that leaves each half of its room, and otherwise shares in proportion to their room. A
// crowd that does not fit is dealt all the same.
Dealing deal_phones(const Scenario& scenario, std::uint32_t hosts, std::uint32_t receivers_per_host,
                    std::span<const HostMachine> timed, double cores_of_a_tower);

// Takes the hosts, which are in order, off their machines, and drops a machine that has none left.
void leave_out(std::span<const std::uint32_t> hosts, std::vector<HostMachine>& machines);

}  // namespace layercast::inline control
