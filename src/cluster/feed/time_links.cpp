#include "cluster/feed/time_links.h"

namespace layercast::inline feed {

TimeLinks::TimeLinks(const NodeContext& context, KnownRun& run)
    : context_(context),
      run_(run),
      service_(context.network.serve(
          kTimeService, [this](std::unique_ptr<Link> link) { accept(std::move(link)); })) {
  for (const Node& tower : context.layout.with_role(RoleKind::kTower)) {
    if (context.self.role != RoleKind::kTower || tower.index == context.self.index) continue;
    dialled_.emplace_back(run, context.metrics, context.network.dial(tower, kTimeService, {}),
                          FeedLink::Peer::kParent);
  }
}

void TimeLinks::accept(std::unique_ptr<Link> link) {
  const Node* node = context_.layout.find(link->peer());
  const bool from_tower = node != nullptr && node->role == RoleKind::kTower;
  if (!from_tower && link->peer() != kOperator) {
    return refused_feed_links(context_.metrics).Increment();
  }
  // The other tower is asked on the link that this one dialled.
  accepted_.emplace_back(run_, context_.metrics, std::move(link),
                         from_tower ? FeedLink::Peer::kChild : FeedLink::Peer::kParent);
}

void TimeLinks::tend(Instant now) {
  accepted_.remove_if([](const FeedLink& link) { return !link.link().is_open(); });
  for (FeedLink& link : dialled_) link.tend(now);
  for (FeedLink& link : accepted_) link.tend(now);
}

}  // namespace layercast::inline feed
