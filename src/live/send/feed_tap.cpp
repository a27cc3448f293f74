#include "live/send/feed_tap.h"

#include <algorithm>
#include <utility>

#include "cluster/feed/timing.h"

namespace layercast::inline live {

FeedTap::FeedTap(Loop& loop, const ClusterDirectory& cluster, OnBundle on_bundle)
    : on_bundle_(std::move(on_bundle)),
      network_(loop, cluster.keys_of(kOperator)),
      as_host_{.role = RoleKind::kHost},
      run_({cluster.layout(), as_host_, cluster.keys_of(kOperator), {}, loop, network_, metrics_},
           {.run_began = [] {}, .time_learnt = [] {}}) {
  for (const Node& node : cluster.layout().with_role(RoleKind::kTower)) {
    Tower& tower = towers_.emplace_back();
    const auto received = [this, &tower](const FeedMessage& message, std::string_view /*bytes*/) {
      take(tower, message);
    };
    tower.link.emplace(run_, metrics_, network_.dial(node, kFeedService, {}),
                       FeedLink::Peer::kParent,
                       FeedLink::Handlers{received, [&tower] { tower.asked_at.reset(); }});
  }
  beat_ = loop.every(kBeat, [this] {
    for (Tower& tower : towers_) tower.link->tend(BootClock::now());
  });
}

bool FeedTap::hears_a_tower() const {
  return std::ranges::any_of(towers_,
                             [](const Tower& tower) { return tower.link->link().is_open(); });
}

void FeedTap::take(Tower& tower, const FeedMessage& message) {
  if (!run_.clock() || message.run != run_.id() || message.run != wanted_) return;
  if (const auto* heartbeat = std::get_if<Heartbeat>(&message.body)) return ask(tower, *heartbeat);
  const auto* bundle = std::get_if<Bundle>(&message.body);
  if (bundle == nullptr || had_.contains(bundle->first_slot)) return;
  if (!run_.fixed()->schedule.fits(*bundle)) throw BadInput("a bundle does not fit the run");
  had_.add(bundle->slots());
  on_bundle_(*bundle);
}

// A heartbeat follows all that the tower has sent, so what it holds beyond that will not come
// unasked. Each request brings another heartbeat.
void FeedTap::ask(Tower& tower, const Heartbeat& heartbeat) {
  const Instant now = BootClock::now();
  had_.add({0, run_.oldest_useful(now)});
  RangeSet lacking = heartbeat.held.without(had_);
  if (tower.asked_at && (lacking.empty() || now < *tower.asked_at + kBeat)) return;
  tower.asked_at = now;
  tower.link->send(FeedRequest{.stream = true, .fetch = std::move(lacking)});
}

}  // namespace layercast::inline live
