// A host's whole conduct towards the nodes above it, as a pure function of what it hears and
// when: whom it links to, what it asks of them, and what it can testify afterwards.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "cluster/feed/contact_log.h"
#include "cluster/feed/uplink/candidate_set.h"
#include "cluster/feed/uplink/source_selector.h"

namespace layercast::inline feed {

// Why slots are missing.
struct FeedEvidence {
  // Those that a tower or relay within reach said it held.
  RangeSet known_aired;
  // For some of them, the host could reach neither a tower nor a relay that held them.
  bool isolated = false;
  // That is not proven, but may be within a few seconds.
  bool undecided = false;
};

class Uplink {
 public:
  Uplink(std::uint32_t host, std::uint32_t hosts, Instant now) : candidates_(host, hosts, now) {}

  // Slot numbers start again. Links and streams stay.
  void begin_run();

  // News from a node of links().
  void heard(NodeId from, Heartbeat heartbeat, Instant now);
  void delivered(NodeId from, Range slots, Instant now);
  void closed(NodeId from);

  // Call it at every beat. It may change links().
  void review(const AirPosition& air, Instant now);
  std::vector<NodeId> links() const;

  // The requests to send now. Call it after review(), heard() and closed().
  // `wanted` is the slots whose deadline has not passed, of which the host has `held`.
  std::vector<Order> steer(Range wanted, const RangeSet& held, Instant now);

  Supply supply() const { return candidates_.supply(); }
  bool on_detour() const { return candidates_.on_detour(); }
  const std::optional<NodeId>& source() const { return selector_.source(); }
  FeedEvidence evidence(const RangeSet& missing) const;
  // The times without a way to a tower, oldest first.
  std::vector<Outage> outages() const { return log_.outages(); }

 private:
  CandidateSet candidates_;
  SourceSelector selector_;
  ContactLog log_;
  RangeSet known_aired_;
};

}  // namespace layercast::inline feed
