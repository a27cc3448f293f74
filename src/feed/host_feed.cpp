#include "feed/host_feed.h"

#include <algorithm>

namespace layercast {

using namespace std::chrono_literals;

HostFeed::HostFeed(const NodeContext& context, FeedHandlers handlers)
    : loop_(context.loop),
      handlers_(std::move(handlers)),
      run_(context.metrics,
           {.run_began = [this] { begin_run(); }, .time_learnt = [this] { beat_after(0s); }}) {
  for (const Stripe& stripe : stripes_of(context.layout)) {
    relays_.emplace_back(context, run_, stripe, handlers_.slot_arrived);
  }
  beat_after(0s);
}

void HostFeed::begin_run() {
  for (Relay& relay : relays_) relay.begin_run();
  beat_after(0s);
  handlers_.run_began(run_.fixed()->settings);
}

void HostFeed::beat_after(Duration delay) {
  timer_ = loop_.after(delay, [this] {
    for (Relay& relay : relays_) relay.beat();
    beat_after(run_.beat(BootClock::now()));
  });
}

bool HostFeed::ready() const {
  return run_.fixed() && std::ranges::all_of(relays_, [](const Relay& relay) {
           return relay.uplink().supply() != Supply::kNone;
         });
}

FeedEvidence HostFeed::evidence(const RangeSet& missing) const {
  if (!run_.fixed()) return {};
  FeedEvidence all{.isolated = !missing.empty()};
  for (const Relay& relay : relays_) {
    const RangeSet share = relay.stripe().share(run_.fixed()->schedule, missing);
    if (share.empty()) continue;
    const FeedEvidence part = relay.uplink().evidence(share);
    all.known_aired.add(part.known_aired);
    all.isolated = all.isolated && part.isolated;
  }
  return all;
}

}  // namespace layercast
