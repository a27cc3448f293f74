// A host's whole conduct towards the nodes above it, as a pure function of what it hears and
// when: whom it links to, and what it asks of them.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "cluster/feed/uplink/candidate_set.h"
#include "cluster/feed/uplink/source_selector.h"

namespace layercast::inline feed {

class Uplink {
 public:
  Uplink(std::uint32_t host, std::uint32_t hosts, Instant now) : candidates_(host, hosts, now) {}

  // Slot numbers start again. Links and streams stay.
  void begin_run();

  // News from a node of links().
  void heard(NodeId from, Heartbeat heartbeat, Instant now);
  void delivered(NodeId from, Range slots, Instant now);
  // Heartbeats wait behind a long message, so any part of one is a sign of life.
  void heard_bytes(NodeId from, Instant at);
  void closed(NodeId from);
  // Its machine took a dial or refused it, whatever its process does.
  void machine_answered(NodeId from, Instant at) { candidates_.find(from)->answered_at = at; }

  // Call it at every beat. It may change links().
  void review(Instant now);
  std::vector<NodeId> links() const;
  // The links that fell silent while no other serves. After a cut, TCP leaves a link silent for as
  // long again, so a new one is sooner.
  std::vector<NodeId> stale_links(Instant now) const;

  // The requests to send now. Call it after review(), heard() and closed().
  std::vector<Order> steer(const Needs& needs, Instant now);

  Supply supply() const { return candidates_.supply(); }
  bool on_detour() const { return candidates_.on_detour(); }
  bool are_towers_down() const { return candidates_.are_towers_down(); }
  const std::optional<NodeId>& source() const { return selector_.source(); }
  // One past the highest slot that any node has offered in this run.
  SlotNumber furthest() const { return selector_.furthest(); }

 private:
  CandidateSet candidates_;
  SourceSelector selector_;
};

}  // namespace layercast::inline feed
