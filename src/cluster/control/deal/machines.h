// Which nodes of a cluster share their cores. It touches no socket or clock.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "cluster/control/sizing/capacity.h"
#include "cluster/control/sizing/resources.h"
#include "cluster/control/sizing/room.h"
#include "cluster/layout/layout.h"

namespace layercast::inline control {

struct MusteredNode {
  Node node;
  // None for a host that an earlier run's fault still keeps from telling.
  std::optional<Resources> resources;
  // A host's has what phones and receivers cost, and a tower's its planning and encoding.
  MachineSpeed speed;
};

// Hosts that share their cores share their room, in equal parts.
struct ClusterMachine {
  MachineSpeed speed;
  std::vector<std::uint32_t> hosts;
  std::vector<Node> back_end;
  bool is_guessed = false;  // Its one host could not tell, and may really share another's cores.
  // It is the whole of a local run, which can keep its hosts off the cores for restarts.
  bool is_local = false;
};

// Nodes with one cores_id() under several names are either containers on one machine, or clones.
// Their hosts must have been timed at once: containers then got only a part of their cores each.
std::vector<ClusterMachine> machines_of(std::span<const MusteredNode> nodes);

// Only the numbers of nodes.
Tenants count_roles(std::span<const Node> nodes);

// Says where it applies.
Shortage at_machine_of(const Node& node, Shortage refusal);

}  // namespace layercast::inline control
