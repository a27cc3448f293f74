#include "cluster/store/etcd/access.h"

#include <fmt/core.h>

#include <array>
#include <set>
#include <vector>

#include "cluster/layout/address.h"
#include "cluster/layout/authority.h"

namespace layercast::inline store {
namespace {

// A rule for a host name holds for its subdomains too, in any case of letters.
std::string last_label(const Node& node) {
  const std::string name = canonical_address(node.address);
  return name.substr(name.rfind('.') + 1);
}

std::vector<std::string> host_names_of_members(const Layout& layout) {
  std::vector<std::string> names;
  for (const Node& node : layout.with_role(RoleKind::kStore)) {
    names.push_back(node.name());
    if (kind_of_address(node.address) == AddressKind::kHostName) {
      names.push_back(without_final_dot(node.address));
    }
  }
  return names;
}

// A member may have moved since `init`, so this names whom to keep out: the towers, the collectors,
// and every host that the cluster can ever have had.
std::vector<std::string> host_names_of_no_client(const Layout& layout) {
  std::set<std::string> needed;
  for (const Node& node : layout.with_role(RoleKind::kStore)) needed.insert(last_label(node));
  std::vector<std::string> names;
  for (const auto& [role, most] :
       {std::pair{RoleKind::kTower, kTowers}, std::pair{RoleKind::kHost, kMaxHosts},
        std::pair{RoleKind::kCollector, kCollectors}}) {
    for (Node node{role}; node.index < most; ++node.index) {
      if (!needed.contains(node.name())) names.push_back(node.name());
    }
  }
  return names;
}

std::string mark_of(RoleKind role) { return role_mark(name_of(role)); }

}  // namespace

std::string authority_for_clients(const Layout& layout, const Keys& own) {
  if (!has_role_mark(own.certificate)) {
    return narrow_authority(own.authority, NameRule::kAllButHostNames,
                            host_names_of_no_client(layout));
  }
  const std::array marks{mark_of(RoleKind::kStore), role_mark(kOperator)};
  return narrow_authority(own.authority, NameRule::kOnlyRoleMarks, marks);
}

std::string authority_for_peers(const Layout& layout, const Keys& own) {
  if (!has_role_mark(own.certificate)) {
    return narrow_authority(own.authority, NameRule::kOnlyHostNames, host_names_of_members(layout));
  }
  const std::array marks{mark_of(RoleKind::kStore)};
  return narrow_authority(own.authority, NameRule::kOnlyRoleMarks, marks);
}

void refuse_ambiguous_keys(const Layout& layout, const Keys& own) {
  if (has_role_mark(own.certificate)) return;
  for (const Node& node : layout.with_role(RoleKind::kStore)) {
    const Node* namesake = layout.find(last_label(node));
    if (namesake == nullptr || namesake->role == node.role ||
        machine_at(namesake->address) == machine_at(node.address)) {
      continue;
    }
    throw BadInput(fmt::format(
        "the keys of {0} would pass for those of {1}, whose machine is called {2}. Keys made "
        "before "
        "0.6.0 do not state their role: run `layercast init` again, as \"Upgrading\" in "
        "docs/cluster.md says",
        namesake->name(), node.name(), node.address));
  }
}

}  // namespace layercast::inline store
