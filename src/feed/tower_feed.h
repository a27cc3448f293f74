// A tower's end of the feed: the root of every stripe.
#pragma once

#include <deque>
#include <string>

#include "feed/feed_server.h"

namespace layercast {

class TowerFeed {
 public:
  TowerFeed(const NodeContext& context, KnownRun& run) : run_(run) {
    for (const Stripe& stripe : stripes_of(context.layout)) {
      servers_.emplace_back(context, run, stripe).set_supply(Supply::kDirect);
    }
  }

  const BundleWindow& window(std::uint32_t stripe) const { return servers_[stripe].window(); }

  // Each is as in FeedServer.
  void begin_run() {
    for (FeedServer& server : servers_) server.begin_run();
  }
  void publish(Range slots, std::string bytes) {
    const auto stripe = run_.fixed()->schedule.bundle_number(slots.begin) % servers_.size();
    servers_[stripe].publish(slots, std::move(bytes));
  }
  void beat(Instant now) {
    for (FeedServer& server : servers_) server.beat(now);
  }

 private:
  const KnownRun& run_;
  std::deque<FeedServer> servers_;
};

}  // namespace layercast
