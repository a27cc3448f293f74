#include "cluster/control/registry/registry.h"

#include <spdlog/spdlog.h>

#include <tuple>
#include <utility>

#include "cluster/layout/address.h"

namespace layercast::inline control {
namespace {

// When a pool starts, each message carries many hosts.
constexpr Duration kGathering = std::chrono::milliseconds(50);

}  // namespace

Registry::Registry(Loop& loop, Network& network, const Layout& layout, const Node& self)
    : loop_(loop),
      layout_(layout),
      self_(self),
      service_(network.serve(kRegistryService, std::bind_front(&Registry::accept, this))) {
  doubt_own_address(self);
  for (const Node& node : layout.nodes) {
    if (!keeps_registry(node.role) || node == self) continue;
    others_.emplace_back(loop, network, layout, &self, node,
                         std::bind_front(&Registry::take_hearsay, this));
  }
}

RegistryEntry Registry::entry_of(const Node& node) {
  return {&node, node.latest().location(), moves_[&node]};
}

void Registry::accept(std::unique_ptr<Link> link) {
  RegistryNews all{.seen_at = link->peer_address()};
  for (const Node& node : layout_.nodes) {
    if (node.role != RoleKind::kHost) all.entries.push_back(entry_of(node));
  }
  for (const auto& [node, moves] : moves_) {
    if (node->role == RoleKind::kHost && moves > 0) all.entries.push_back(entry_of(*node));
  }
  link->send(serialize(all));
  link->keep_alive_sparingly();
  const auto received = [this, name = link->peer()](std::string_view message) {
    for (const RegistryEntry& claim : parse_registry_news(message, layout_).entries) {
      if (claim.node != &self_ && claim.node->name() == name) take_own_word(claim);
    }
  };
  const auto place = followers_.insert(followers_.end(), std::move(link));
  (*place)->set_handlers(
      {.received = received, .closed = [this, place] { followers_.erase(place); }});
}

void Registry::take_own_word(const RegistryEntry& claim) {
  const RegistryEntry known = entry_of(*claim.node);
  if (claim.location == known.location) return;
  spdlog::info("{} is at {}", claim.node->name(),
               with_port(claim.location.address, claim.location.first_port));
  enter({claim.node, claim.location, known.moves + 1});
}

void Registry::take_hearsay(const RegistryEntry& entry) {
  const auto rank = [](const RegistryEntry& one) {
    return std::tie(one.moves, one.location.address, one.location.first_port);
  };
  if (rank(entry) > rank(entry_of(*entry.node))) enter(entry);
}

void Registry::enter(const RegistryEntry& entry) {
  entry.node->note_location(entry.location);
  moves_[entry.node] = entry.moves;
  if (untold_.empty()) telling_ = loop_.after(kGathering, [this] { tell_changes(); });
  untold_.insert(entry.node);
}

void Registry::tell_changes() {
  RegistryNews news;
  for (const Node* node : std::exchange(untold_, {})) news.entries.push_back(entry_of(*node));
  const std::string message = serialize(news);
  for (const std::unique_ptr<Link>& follower : followers_) follower->send(message);
}

}  // namespace layercast::inline control
