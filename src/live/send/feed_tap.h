// Reads a cluster's feed as its operator, from both towers at once.
#pragma once

#include <functional>
#include <list>

#include "cluster/feed/protocol/feed_link.h"

namespace layercast::inline live {

// The towers send the same bundles, so either may die and cost nothing. It takes no seat from a
// host, and the run does not depend on it.
class FeedTap {
 public:
  // For each bundle, once, mostly well before its air time, and only while the run's time is known.
  // It fits the run's schedule.
  using OnBundle = std::function<void(const Bundle& bundle)>;

  FeedTap(Loop& loop, const ClusterDirectory& cluster, OnBundle on_bundle);

  const KnownRun& run() const { return run_; }
  // It reads the bundles of this run, and of no other.
  void read(RunId run) { wanted_ = run; }
  bool hears_a_tower() const;

 private:
  struct Tower {
    std::optional<FeedLink> link;
    std::optional<Instant> asked_at;  // On this connection.
  };

  void take(Tower& tower, const FeedMessage& message);
  void ask(Tower& tower, const Heartbeat& heartbeat);

  OnBundle on_bundle_;
  Network network_;
  Metrics metrics_;
  const Node as_host_;  // It keeps the time as a host does.
  KnownRun run_;
  RunId wanted_ = 0;
  RangeSet had_;
  std::list<Tower> towers_;
  Subscription beat_;
};

}  // namespace layercast::inline live
