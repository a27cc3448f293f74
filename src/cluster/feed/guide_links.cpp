#include "cluster/feed/guide_links.h"

#include <algorithm>
#include <utility>

namespace layercast::inline feed {

GuideLinks::GuideLinks(const NodeContext& context, KnownRun& run,
                       std::function<bool()> a_parent_answers)
    : context_(context),
      run_(run),
      a_parent_answers_(std::move(a_parent_answers)),
      beats_(context.loop.every(kDialStagger, [this] { tend(); })) {}

void GuideLinks::tend() {
  const auto is_unanswered = [](const FeedLink& tower) { return !tower.link().is_connected(); };
  if (a_parent_answers_()) {
    // The parents are just far away, and the towers are spared the handshake.
    towers_.remove_if(is_unanswered);
  } else if (towers_.size() < kTowers && std::ranges::all_of(towers_, is_unanswered)) {
    const std::size_t next = (context_.self.index + towers_.size()) % kTowers;
    const Node tower = context_.layout.with_role(RoleKind::kTower).at(next);
    towers_.emplace_back(
        run_, context_.metrics, context_.network.dial(tower, kFeedService, {}),
        FeedLink::Peer::kChild,
        FeedLink::Handlers{.received = [](const FeedMessage& /*heartbeat*/, std::string_view) {}});
  }
}

}  // namespace layercast::inline feed
