#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "cluster/node/role.h"
#include "cluster/store/etcd/peer_proxy.h"
#include "os/memory_file.h"
#include "os/process.h"
#include "os/tcp.h"

namespace layercast::inline store {

using EtcdFlags = std::map<std::string, std::string>;

// The most bytes that etcd may hold, so that it starts within a limit on its address space. -1
// stands for any number.
std::int64_t etcd_quota(std::optional<std::uint64_t> address_space);

// The flags that every etcd of this version gets. `version` is as `etcd --version` prints it.
EtcdFlags tuning_flags(std::string_view version);

EtcdFlags address_flags(const Node& self, Port client, Port peer);

// For a member of the cluster that `token` names, which it bootstraps or joins.
EtcdFlags member_flags(const NodeContext& context, const std::string& token, bool bootstrap);

// One etcd, whose files are scratch: they are never synced, and no later etcd reads them. It is
// killed with this object.
class EtcdProcess {
 public:
  // Its peer port also trusts the `members_themselves`: see as_own_authority().
  EtcdProcess(const NodeContext& context, EtcdFlags flags,
              const std::string& members_themselves = "");

  // Where it keeps its files.
  static Path files_in(const Path& data_directory) { return data_directory / "etcd-scratch"; }

  // Whether it has made its log, which it does just before it begins to answer its peers.
  bool has_started() const;

  // A frozen etcd neither sends nor answers, like one whose network is cut. Keep calling it, since
  // the end of a pause thaws the whole node.
  void set_frozen(bool frozen);

  // Moves its output aside once that has grown large. Call it every few seconds.
  void bound_output() const;

  // etcd has no flag for this. Call it every few seconds too, for the connections that it dials.
  void tune_sockets() const { retransmit_eagerly_in(child_.pid()); }

  // How it ended and why. Nothing while it lives.
  std::optional<std::string> ending();

 private:
  Path files_;
  Path output_;
  // Whom each of its ports trusts.
  MemoryFile clients_;
  MemoryFile peers_;
  MemoryFile certificate_;            // For its peer port.
  std::unique_ptr<PeerProxy> proxy_;  // Only where tune_sockets() is forbidden.
  Child child_;
  bool frozen_ = false;
};

}  // namespace layercast::inline store
