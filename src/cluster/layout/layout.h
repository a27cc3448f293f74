// Which nodes a cluster has, and where they listen.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/files.h"

namespace layercast::inline layout {

enum class RoleKind { kStore, kTower, kHost, kCollector };

inline constexpr std::array kRoleKinds{RoleKind::kStore, RoleKind::kTower, RoleKind::kHost,
                                       RoleKind::kCollector};

// "store", "tower", "host" or "collector".
std::string_view name_of(RoleKind role);

inline constexpr std::uint32_t kStores = 3;
inline constexpr std::uint32_t kTowers = 2;
inline constexpr std::uint32_t kCollectors = 3;
inline constexpr std::uint32_t kMaxHosts = 20'000;

// The name in the keys of whoever drives a run.
inline constexpr const char* kOperator = "operator";

// A node listens on up to kPortsPerNode ports in a row.
enum class Port : std::uint16_t { kLinks, kSupervisor, kMetrics, kEtcdClient, kEtcdPeer };
inline constexpr std::uint16_t kPortsPerNode = 5;

struct Location {
  std::string address;  // Empty if it is not known.
  std::uint16_t first_port = 0;

  bool operator==(const Location&) const = default;
};

struct Node {
  RoleKind role = RoleKind::kHost;
  std::uint32_t index = 0;  // From 0, within the role.
  std::string address;      // A host name or an IP address. A host of a pool has none.
  std::uint16_t first_port = 0;
  // All copies of a ClusterDirectory's node share this.
  struct Whereabouts;
  std::shared_ptr<Whereabouts> whereabouts;

  // Such as "tower-1", for the tower of index 0.
  std::string name() const;
  std::uint16_t port(Port which) const { return first_port + static_cast<std::uint16_t>(which); }

  Location location() const { return {address, first_port}; }
  // A copy that has the address and port at which the node was last heard to be. Any thread may
  // call these three.
  Node latest() const;
  void note_location(const Location& heard) const;
  // While the result is kept, the thread that notes a new location calls `moved`, which must not
  // use the node.
  [[nodiscard]] std::shared_ptr<void> on_move(std::function<void()> moved) const;

  bool operator==(const Node& other) const {
    return role == other.role && index == other.index && location() == other.location();
  }
};

struct Layout {
  std::uint64_t cluster_id = 0;
  // Ordered by role, then index.
  std::vector<Node> nodes;
  // The hosts that were added to the cluster since, as far as they have been asked for. All copies
  // of a ClusterDirectory's layout share them. Without it there are none.
  struct LaterHosts;
  std::shared_ptr<LaterHosts> later_hosts;

  std::vector<Node> with_role(RoleKind role) const;
  // Null if no listed node has the name. It is for names that users give, never for a link's peer.
  const Node* find(std::string_view name) const;

  // These three also know each host that may have been added, as one of a pool. So use them only on
  // the word of a certificate, or of a node that has seen one. Any thread may call them.
  const Node* host(std::uint32_t index) const;
  const Node* certified(std::string_view name) const;
  const Node* certified(std::string_view name, RoleKind role) const;
  // Those that are listed, and the later ones up to the last that has said where it is.
  std::uint32_t hosts_heard_of() const;

  bool operator==(const Layout& other) const {
    return cluster_id == other.cluster_id && nodes == other.nodes;
  }
};

// Throws BadInput unless each role has the right number of nodes, every address is well formed,
// and no two nodes share a port.
void validate(const Layout& layout);
// The same of its address and ports alone.
void validate_place(const Node& node);

// A node at a loopback address listens there alone. Any other listens on every interface.
std::string listen_address(const Node& node);

// PEM files. A certificate's common name is its owner's name.
struct Keys {
  Path authority;
  Path certificate;
  Path private_key;
};

// The directory that `init` writes: the layout, and keys for each node and the operator.
class ClusterDirectory {
 public:
  // Throws BadInput if `path` already holds a cluster.
  static ClusterDirectory create(const Path& path, const Layout& layout);
  // Throws BadInput if `path` holds no valid cluster.
  static ClusterDirectory open(const Path& path);

  // Makes the keys of so many more hosts of a pool, lists them, and returns them. Throws BadInput
  // if that is too many, or the authority's key is not there. If it fails, the cluster is as
  // before.
  static std::vector<Node> add_hosts(const Path& path, std::uint32_t count);

  const Path& path() const { return path_; }
  const Layout& layout() const { return layout_; }
  // For this process alone. Throws BadInput unless that is well formed. It may be where the layout
  // has another node, which may have moved too.
  void relocate(const Node& node, const Location& location);
  // Throws BadInput if they are not there. A machine needs only the keys of its own nodes.
  Keys keys_of(const std::string& name) const;

 private:
  ClusterDirectory(const Path& path, Layout layout);

  Path path_;
  Layout layout_;
};

}  // namespace layercast::inline layout
