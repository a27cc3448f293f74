// Where the nodes are. Each member and collector keeps a registry, in memory alone.
//
// 1. A node's own word always counts. If it is news, the registry counts one more move.
// 2. The registries follow each other, and the entry with the most moves wins.
// 3. That may be a stale one, from a registry that was away. The node then hears of it, and 1
// follows.
//
// So no clock or disk orders the entries, and those of running nodes soon come right. A wrong one
// costs only time, since every link checks the name in the other end's keys.
#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <set>

#include "cluster/control/registry/registry_link.h"

namespace layercast::inline control {

class Registry {
 public:
  // What it learns shows in Node::latest() of the layout's nodes, of which `self` is one.
  Registry(Loop& loop, Network& network, const Layout& layout, const Node& self);

 private:
  RegistryEntry entry_of(const Node& node);
  void accept(std::unique_ptr<Link> link);
  void take_own_word(const RegistryEntry& claim);
  void take_hearsay(const RegistryEntry& entry);
  void enter(const RegistryEntry& entry);
  void tell_changes();

  Loop& loop_;
  const Layout& layout_;
  const Node& self_;
  std::map<const Node*, std::uint64_t> moves_;
  std::set<const Node*> untold_;
  std::list<RegistryLink> others_;
  std::list<std::unique_ptr<Link>> followers_;
  Subscription telling_;
  Subscription service_;
};

}  // namespace layercast::inline control
