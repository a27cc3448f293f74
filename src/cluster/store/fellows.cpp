#include "cluster/store/fellows.h"

#include "cluster/store/messages.h"

namespace layercast::inline store {
namespace {

constexpr const char* kService = "store";

}  // namespace

Fellows::Fellows(const NodeContext& context, const std::function<void()>& changed)
    : self_(context.self.index),
      service_(context.network.serve(kService, std::bind_front(&Fellows::admit, this))) {
  for (const Node& fellow : context.layout.with_role(RoleKind::kStore)) {
    if (fellow.index == self_) continue;
    const auto hear = [this, index = fellow.index, changed](std::optional<Presence> presence) {
      members_[index] = presence;
      changed();
    };
    dialled_.push_back(context.network.dial(
        fellow, kService,
        {.received = [hear](std::string_view message) { hear(parse_presence(message)); },
         .closed = [hear] { hear(std::nullopt); }}));
  }
}

void Fellows::announce(const Presence& me) {
  if (members_[self_] == me) return;
  members_[self_] = me;
  for (const std::unique_ptr<Link>& link : listeners_) link->send(serialize(me));
}

void Fellows::admit(std::unique_ptr<Link> link) {
  if (members_[self_]) link->send(serialize(*members_[self_]));
  const auto place = listeners_.insert(listeners_.end(), std::move(link));
  (*place)->set_handlers({.closed = [this, place] { listeners_.erase(place); }});
}

}  // namespace layercast::inline store
