#include "cluster/feed/clock/timekeeper.h"

#include "cluster/feed/protocol/message.h"
#include "cluster/layout/address.h"
#include "core/base/error.h"

namespace layercast::inline feed {

Timekeeper::Timekeeper(Network& network, const Layout& layout, RunId run) : run_(run) {
  for (const Node& node : layout.nodes) {
    const bool distant_host = node.role == RoleKind::kHost && !is_loopback(node.address);
    if (node.role != RoleKind::kTower && !distant_host) continue;
    Link& link = *nodes_.emplace_back(network.dial(node, kTimeService, {}));
    link.set_handlers({.opened = [this, &link] { offer_time(link); },
                       .received = [this, &link](std::string_view bytes) { answer(link, bytes); }});
  }
}

void Timekeeper::start_at(Instant start) {
  start_ = start;
  for (const std::unique_ptr<Link>& node : nodes_) offer_time(*node);
}

void Timekeeper::offer_time(Link& node) const {
  node.send(serialize(FeedMessage{run_, Hello{.knows_time = start_.has_value()}}));
}

void Timekeeper::answer(Link& node, std::string_view bytes) const {
  try {
    const FeedMessage message = parse_feed_message(bytes);
    if (const auto* question = std::get_if<TimeQuestion>(&message.body); question && start_) {
      const Duration time = BootClock::now() - *start_;
      node.send(serialize(FeedMessage{run_, TimeAnswer{question->asked, time, time}}));
    }
  } catch (const BadInput&) {
    node.drop();
  }
}

}  // namespace layercast::inline feed
