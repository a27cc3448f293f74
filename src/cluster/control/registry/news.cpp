#include "cluster/control/registry/news.h"

#include <algorithm>
#include <utility>

#include "cluster/control/registry/registry.pb.h"
#include "cluster/layout/address.h"

namespace layercast::inline control {
namespace {

bool is_address(const std::string& text) {
  return kind_of_address(text) != AddressKind::kMalformed;
}

const Node* node_of(const wire::RegistryNews::Entry& entry, const Layout& layout) {
  if (entry.role() == static_cast<std::uint32_t>(RoleKind::kHost))
    return layout.host(entry.index());
  const auto key = [](const Node& node) {
    return std::pair(static_cast<std::uint32_t>(node.role), node.index);
  };
  const std::pair wanted(entry.role(), entry.index());
  const auto found = std::ranges::lower_bound(layout.nodes, wanted, {}, key);
  return found != layout.nodes.end() && key(*found) == wanted ? &*found : nullptr;
}

}  // namespace

std::string serialize(const RegistryNews& news) {
  wire::RegistryNews message;
  for (const RegistryEntry& entry : news.entries) {
    wire::RegistryNews::Entry& told = *message.add_entries();
    told.set_role(static_cast<std::uint32_t>(entry.node->role));
    told.set_index(entry.node->index);
    told.set_address(entry.location.address);
    told.set_first_port(entry.location.first_port);
    told.set_moves(entry.moves);
  }
  message.set_seen_at(news.seen_at);
  return message.SerializeAsString();
}

RegistryNews parse_registry_news(std::string_view bytes, const Layout& layout) {
  wire::RegistryNews message;
  RegistryNews news;
  if (!message.ParseFromArray(bytes.data(), bytes.size())) return news;
  if (is_address(message.seen_at())) news.seen_at = message.seen_at();
  for (const wire::RegistryNews::Entry& entry : message.entries()) {
    const Node* node = node_of(entry, layout);
    const bool has_ports = entry.first_port() - 1 <= UINT16_MAX - kPortsPerNode;
    if (node == nullptr || !has_ports || !is_address(entry.address())) continue;
    news.entries.push_back(
        {node, {entry.address(), static_cast<std::uint16_t>(entry.first_port())}, entry.moves()});
  }
  return news;
}

}  // namespace layercast::inline control
