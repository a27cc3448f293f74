// A host's place in one stripe. It carries out what Uplink decides, and passes each new bundle to
// the children and the host.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "feed/awake_clock.h"
#include "feed/feed_server.h"
#include "feed/uplink.h"

namespace layercast {

class Relay {
 public:
  using SlotArrived = std::function<void(SlotNumber slot, ByteView packet)>;

  Relay(const NodeContext& context, KnownRun& run, Stripe stripe, SlotArrived slot_arrived);

  const Stripe& stripe() const { return stripe_; }
  const Uplink& uplink() const { return uplink_; }

  void begin_run();
  // Call it at least as often as KnownRun::beat() says.
  void beat();

 private:
  struct Counters {
    Metrics& metrics;
    Counter& received = metrics.counter("feed_bundles_received_total", "New bundles");
    Counter& repeated = metrics.counter("feed_bundles_repeated_total", "Bundles held already");
    Counter& differing =
        metrics.counter("feed_bundles_differing_total", "Bundles held already, with other bytes");
    Counter& expired =
        metrics.counter("feed_bundles_expired_total", "Bundles dropped after their deadline");
    Counter& foreign = metrics.counter("feed_bundles_foreign_total", "Bundles of another run");
    Counter& switches = metrics.counter("feed_switches_total", "Changes of the node read from");
    Counter& dials = metrics.counter("feed_candidates_total", "Nodes taken on as candidates");
  };

  Instant awake() const { return awake_.read(BootClock::now()); }
  std::string name(NodeId id) const;
  AirPosition position(Instant now) const;
  void relink();
  void dial(NodeId id);
  void steer();
  void receive(NodeId from, const FeedMessage& message, std::string_view bytes);
  void take(const Bundle& bundle, std::string_view bytes);
  void deliver(const Bundle& bundle, const Bundle* earlier) const;

  NodeContext context_;
  KnownRun& run_;
  Stripe stripe_;
  SlotArrived slot_arrived_;
  Counters counters_;
  FeedServer server_;
  AwakeClock awake_;
  Uplink uplink_;
  std::map<NodeId, FeedLink> parents_;
};

}  // namespace layercast
