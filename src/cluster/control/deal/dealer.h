// Deals a crowd to a cluster's hosts, in proportion to what each can carry.
#pragma once

#include <optional>
#include <vector>

#include "cluster/control/deal/host_trial.h"
#include "cluster/layout/layout.h"
#include "cluster/sizing/sizing.h"
#include "core/scenario/phone_assignment.h"

namespace layercast::inline control {

// One for each host, and nothing for one that is left out. At least one is not.
using HostSpeeds = std::vector<std::optional<HostSpeed>>;

struct Dealing {
  std::vector<Hand> hands;
  // Its hosts are those that take part, and its receivers the most on any of them.
  Sizing sizing;
};

// A crowd that does not fit is dealt all the same. If the chosen receivers are enough to give each
// phone its own, all hosts get the same. `planning` is a tower's CPU time for a segment, which
// hosts at its address go without.
Dealing deal_phones(const Scenario& scenario, const Layout& layout, const HostSpeeds& speeds,
                    std::optional<std::uint32_t> receivers_per_host, Duration planning);

}  // namespace layercast::inline control
