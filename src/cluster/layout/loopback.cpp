#include "cluster/layout/loopback.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <deque>

#include "core/base/error.h"
#include "os/random_id.h"

namespace layercast::inline layout {
namespace {

// Ports are claimed in blocks, above those that `init` suggests and below Linux's ephemeral range,
// where an outgoing connection could take the port of a node that is being restarted.
constexpr std::uint32_t kFirstPort = 16384;
constexpr std::uint32_t kEndPort = 32768;
constexpr std::uint32_t kPortsPerBlock = 16 * kPortsPerNode;
constexpr std::uint32_t kBlocks = (kEndPort - kFirstPort) / kPortsPerBlock;

Descriptor open_socket(int family) {
  Descriptor opened(socket(family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!opened) throw_errno("cannot open a socket");
  return opened;
}

template <typename Address>
bool binds(const Descriptor& socket, const Address& address) {
  return bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

// A claim is a name in the abstract socket namespace, which the kernel frees when its holder ends.
Descriptor claim_block(std::uint32_t first_port) {
  sockaddr_un name{.sun_family = AF_UNIX};
  fmt::format("layercast-ports-{}", first_port).copy(name.sun_path + 1, sizeof name.sun_path - 1);
  Descriptor claim = open_socket(AF_UNIX);
  return binds(claim, name) ? std::move(claim) : Descriptor();
}

bool has_room_for_node(std::uint32_t first_port, in_addr_t interface) {
  for (std::uint32_t port = first_port; port < first_port + kPortsPerNode; ++port) {
    const Descriptor probe = open_socket(AF_INET);
    const int yes = 1;
    setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
    const sockaddr_in address{AF_INET, htons(port), {htonl(interface)}};
    if (!binds(probe, address)) return false;
  }
  return true;
}

// The first ports of at least `nodes` nodes.
std::deque<std::uint16_t> claim_ports(std::size_t nodes, std::vector<Descriptor>& claims) {
  std::deque<std::uint16_t> places;
  const std::uint32_t start = random_id() % kBlocks;
  // An impossible request claims nothing, so that it cannot starve others even for a moment.
  const bool possible = nodes * kPortsPerNode <= std::size_t{kBlocks} * kPortsPerBlock;
  for (std::uint32_t tried = 0; possible && tried < kBlocks && places.size() < nodes; ++tried) {
    const std::uint32_t block = kFirstPort + (start + tried) % kBlocks * kPortsPerBlock;
    Descriptor claim = claim_block(block);
    if (!claim) continue;
    claims.push_back(std::move(claim));
    for (std::uint32_t port = block; port < block + kPortsPerBlock; port += kPortsPerNode) {
      if (has_room_for_node(port, INADDR_LOOPBACK)) places.push_back(port);
    }
  }
  if (places.size() < nodes) {
    throw MachineFailure(fmt::format("too few free ports from {} to {} for {} nodes", kFirstPort,
                                     kEndPort - 1, nodes));
  }
  return places;
}

}  // namespace

FreePorts claim_free_ports(std::uint16_t lowest) {
  for (std::uint32_t port = lowest; port + kPortsPerNode <= UINT16_MAX + 1U;
       port += kPortsPerNode) {
    Descriptor claim = claim_block(port);
    if (claim && has_room_for_node(port, INADDR_ANY)) {
      return {static_cast<std::uint16_t>(port), std::move(claim)};
    }
  }
  throw MachineFailure(
      fmt::format("no {} ports in a row are free from {} on", kPortsPerNode, lowest));
}

LoopbackLayout::LoopbackLayout(std::uint32_t hosts) : layout_{.cluster_id = random_id()} {
  std::deque<std::uint16_t> places =
      claim_ports(std::size_t{hosts} + kStores + kTowers + kCollectors, claims_);
  const auto add = [&](RoleKind role, std::uint32_t count) {
    for (std::uint32_t index = 0; index < count; ++index) {
      layout_.nodes.push_back({role, index, "127.0.0.1", places.front()});
      places.pop_front();
    }
  };
  add(RoleKind::kStore, kStores);
  add(RoleKind::kTower, kTowers);
  add(RoleKind::kHost, hosts);
  add(RoleKind::kCollector, kCollectors);
}

}  // namespace layercast::inline layout
