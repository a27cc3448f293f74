#include "cluster/layout/layout.h"

#include <fmt/core.h>
#include <sys/socket.h>

#include <algorithm>
#include <charconv>
#include <limits>
#include <tuple>

#include "cluster/layout/address.h"
#include "core/base/error.h"

namespace layercast::inline layout {
namespace {

void validate_count(const Layout& layout, RoleKind role, std::size_t least, std::size_t most) {
  const std::size_t count = std::ranges::count(layout.nodes, role, &Node::role);
  if (count >= least && count <= most) return;
  const std::string wanted =
      least == most ? std::to_string(least) : fmt::format("{} to {}", least, most);
  throw BadInput(fmt::format("a cluster needs {} {}s, not {}", wanted, name_of(role), count));
}

void refuse_shared_ports(std::vector<Node> nodes) {
  std::erase_if(nodes, [](const Node& node) { return node.address.empty(); });
  for (Node& node : nodes) node.address = canonical_address(node.address);
  std::ranges::stable_sort(
      nodes, {}, [](const Node& node) { return std::tie(node.address, node.first_port); });
  const auto clash = std::ranges::adjacent_find(nodes, [](const Node& low, const Node& high) {
    return low.address == high.address && high.first_port - low.first_port < kPortsPerNode;
  });
  if (clash == nodes.end()) return;
  throw BadInput(fmt::format("{} and {} share ports on {}: each node needs {} in a row",
                             clash->name(), std::next(clash)->name(), clash->address,
                             kPortsPerNode));
}

}  // namespace

std::string_view name_of(RoleKind role) {
  constexpr std::array kNames{"store", "tower", "host", "collector"};
  return kNames.at(static_cast<std::size_t>(role));
}

std::string Node::name() const { return fmt::format("{}-{}", name_of(role), index + 1); }

std::vector<Node> Layout::with_role(RoleKind role) const {
  return {std::ranges::lower_bound(nodes, role, {}, &Node::role),
          std::ranges::upper_bound(nodes, role, {}, &Node::role)};
}

const Node* Layout::find(std::string_view name) const {
  const auto found = std::ranges::find(nodes, name, &Node::name);
  return found == nodes.end() ? nullptr : &*found;
}

const Node* Layout::certified(std::string_view name) const {
  const std::string_view digits = name.substr(name.rfind('-') + 1);
  std::uint32_t number = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), number);
  const bool is_host = number > 0 && name == Node{RoleKind::kHost, number - 1}.name();
  return is_host ? host(number - 1) : find(name);
}

const Node* Layout::certified(std::string_view name, RoleKind role) const {
  const Node* node = certified(name);
  return node != nullptr && node->role == role ? node : nullptr;
}

void validate_place(const Node& node) {
  const bool in_pool = node.role == RoleKind::kHost && node.address.empty();
  if (!in_pool && kind_of_address(node.address) == AddressKind::kMalformed) {
    throw BadInput(fmt::format("the address of {}, \"{}\", is not a host name or an IP address",
                               node.name(), node.address));
  }
  constexpr int kLastFirstPort = std::numeric_limits<std::uint16_t>::max() - kPortsPerNode + 1;
  if (node.first_port == 0 || node.first_port > kLastFirstPort) {
    throw BadInput(fmt::format("the port of {} must be from 1 to {}", node.name(), kLastFirstPort));
  }
}

void validate(const Layout& layout) {
  validate_count(layout, RoleKind::kStore, kStores, kStores);
  validate_count(layout, RoleKind::kTower, kTowers, kTowers);
  validate_count(layout, RoleKind::kHost, 1, kMaxHosts);
  validate_count(layout, RoleKind::kCollector, kCollectors, kCollectors);
  std::ranges::for_each(layout.nodes, validate_place);
  refuse_shared_ports(layout.nodes);
}

std::string listen_address(const Node& node) {
  if (is_loopback(node.address)) return canonical_address(node.address);
  const AddressKind kind = kind_of_address(node.address);
  // A name, or none, may stand for either kind of address, and "::" takes both.
  const bool has_ipv6 = Descriptor(socket(AF_INET6, SOCK_STREAM | SOCK_CLOEXEC, 0)).get() >= 0;
  return kind == AddressKind::kIpv6 || (kind != AddressKind::kIpv4 && has_ipv6) ? "::" : "0.0.0.0";
}

}  // namespace layercast::inline layout
