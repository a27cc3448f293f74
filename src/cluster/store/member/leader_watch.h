// Replaces a leader of etcd that is slow, but not silent.
//
// Raft replaces only a leader whose heartbeats stop. One that runs for a moment now and then keeps
// the lead, and every commit waits for it. So each follower times reads that need the leader, and
// tells the others when they are slow. If both find them slow, and are quick to reach each other,
// the first calls an election. One member alone can do nothing, since it may be the slow one. The
// leader has no part in it, and an election is safe at any time.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <vector>

#include "cluster/net/worker.h"
#include "cluster/node/role.h"
#include "cluster/store/etcd/gateway.h"
#include "cluster/store/member/recovery.h"

namespace layercast::inline store {

// The member with whose support this one may call an election.
std::optional<std::uint32_t> seconder(const Members& members, std::uint32_t self);

class LeaderWatch {
 public:
  // `found` gets this member's MemberState::slow_term, again and again while it votes.
  LeaderWatch(const NodeContext& context, const Members& members,
              std::function<void(std::uint64_t)> found);

  // Call it when another member's state has changed.
  void heed();

 private:
  // The latest, under one leader.
  struct Reads {
    EtcdGateway::Status status;
    std::array<Duration, 4> times{};

    Duration mean() const;
  };

  void look();
  void look_later();

  // These two run on the workers.
  void time_a_read(Reads& reads);
  void call_election(std::uint32_t seconder, const Reads& reads);

  const NodeContext& context_;
  const Members& members_;
  std::function<void(std::uint64_t)> found_;
  Counter& elections_;
  Reads reads_;
  bool calling_ = false;
  Subscription timer_;

  // These belong to the worker after them.
  EtcdGateway own_;
  Worker reader_;
  std::vector<EtcdGateway> etcds_;  // By member.
  EtcdGateway own_peer_port_;
  Worker caller_;
};

}  // namespace layercast::inline store
