// All that a node, or a reader of stored outcomes, needs to know about a run.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "core/coding/plan.h"
#include "core/scenario/host_room.h"
#include "core/scenario/phone_assignment.h"
#include "core/scenario/scenario.h"

namespace layercast::inline scenario {

struct RunSettings {
  RunId id = 0;
  // Grows with each run on one cluster, so that a node can tell the newer of two.
  std::uint64_t serial = 0;
  Scenario scenario;
  // A simulation has no cluster or clock, and judges no deadlines.
  bool simulated = false;
  // In runs of earlier releases, a group with no phone within its coverage kept its promise.
  bool keeps_unjudged_groups = false;
  // Their towers sent no earlier under a short deadline.
  bool has_head_start = true;
  std::uint32_t hosts = 1;
  std::uint32_t receivers_per_host = 1;
  // From Planner::hint(), as text. It spares the towers and the report a search, and changes no
  // plan.
  std::string planner_hint;
  std::shared_ptr<const Deal> deal;  // As in PhoneAssignment.
  // The hosts that were away at the start, in order. The deal gives them no phones.
  std::vector<std::uint32_t> left_out;
  // For each host, how many share its cores, with itself. Empty if none do.
  std::vector<std::uint32_t> sharing;
  // Other hosts play the phones of one that is away or slow: see cluster/standins.
  bool stand_ins = false;
  // For each host. Those with the same number do not stand in for each other. Empty if all may.
  std::vector<std::uint32_t> machines;
  std::vector<HostRoom> rooms;  // For each host, with stand-ins.
  // It is begun only to take the air from the run before, and is never aired or fetched.
  bool blank = false;
  // Who began it on a cluster, as that operator's machine names them.
  std::string owner;

  PhoneAssignment assignment() const {
    return {scenario.phones(), hosts, receivers_per_host, deal};
  }

  // A host that was left out or has joined was not timed. It goes by the roomiest one's figures,
  // and its probe finds how much slower it is.
  HostRoom room_of(std::uint32_t host) const;

  // The towers'.
  Duration head_start() const {
    return has_head_start ? scenario.times().head_start() : Duration::zero();
  }
  Duration phones_head_start() const { return head_start() + scenario.extra_head_start; }

  // Whether the plan is one of this run's, with its layers, slots and room for packets.
  bool fits(const Plan& plan) const {
    return plan.run == id && plan.packet_bytes == scenario.packet_bytes &&
           plan.allocation.layers.size() == scenario.video.layers() &&
           plan.allocation.schedule.size() == scenario.budget;
  }
};

// JSON with a format version. Every number survives the round trip exactly.
std::string serialize(const RunSettings& settings);

// Throws BadInput unless the text is whole, valid settings in a known format.
RunSettings parse_run_settings(std::string_view text);

}  // namespace layercast::inline scenario
