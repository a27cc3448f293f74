#include "cluster/feed/stripes.h"

#include <algorithm>

namespace layercast::inline feed {

void Stripes::dial(Network& network, const Node& parent,
                   const std::function<void(std::string_view)>& received) {
  while (links_.size() < kCount) {
    links_.push_back(network.dial(parent, kStripeService, {.received = received}));
  }
}

void Stripes::accept(std::unique_ptr<Link> link) {
  links_.remove_if([](const auto& other) { return !other->is_open(); });
  if (links_.size() == kCount) links_.pop_front();
  // It falls idle after each bundle, so only a timer can find the loss of that one's last packet.
  link->retransmit_eagerly();
  links_.push_back(std::move(link));
}

bool Stripes::send(std::string_view bundle) {
  const auto free = std::ranges::find_if(
      links_, [](const auto& link) { return link->is_open() && link->backlog() == 0; });
  if (free == links_.end()) return false;
  (*free)->send(bundle);
  links_.splice(links_.end(), links_, free);
  return true;
}

}  // namespace layercast::inline feed
