// One etcd member's JSON gateway, over a kept-alive connection with mutual TLS. Calls block. One
// thread at a time may use an object.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "cluster/layout/layout.h"
#include "cluster/store/records.h"
#include "core/base/error.h"
#include "os/clock.h"

namespace layercast::inline store {

// The member refused or did not answer in time. A change may still take effect later.
struct EtcdFailure : MachineFailure {
  using MachineFailure::MachineFailure;
};

using MemberId = std::uint64_t;

std::string etcd_url(const std::string& address, std::uint16_t port);
std::string peer_url(const Node& node);

// Whether a request to etcd took longer than distance explains. It needs a few round trips.
bool is_held_up(Duration request, Duration round_trip);

class EtcdGateway {
 public:
  using Answer = Transaction::Answer;

  struct Status {
    MemberId id = 0;
    MemberId leader = 0;  // 0: none.
    bool learner = false;
    std::uint64_t cluster = 0;
    std::uint64_t term = 0;
    std::string version;

    bool operator==(const Status&) const = default;
  };

  // Throws BadInput if the keys are unusable.
  EtcdGateway(const Node& member, const Keys& keys, Port port = Port::kEtcdClient);
  EtcdGateway(EtcdGateway&& other) noexcept;
  ~EtcdGateway();

  const Node& member() const { return member_; }

  // The longest silence that later calls put up with.
  void set_patience(Duration patience);

  // From now on reads need no leader, and give what this member has applied.
  void accept_stale_reads();

  Answer transact(const Transaction& transaction);
  std::uint64_t count(const KeyRange& range, bool local = false);
  // Frees the space of what was deleted before `revision`.
  void compact(std::uint64_t revision);

  // etcd answers only once it has applied the log up to its own arrival.
  Status status();

  // The identities under which this member lists `node`, of the three `members`. The answer may be
  // stale.
  std::vector<MemberId> identities_of(const Node& node, std::span<const Node> members);
  MemberId add_learner(const Node& node);
  void promote(MemberId learner);
  void remove(MemberId id);

  // Makes a follower stand for election at once, unless the term of its `status` is over. Only on
  // its peer port: the client port has no way that works without the leader.
  void campaign(const Status& status);

 private:
  class Connection;

  Node member_;
  std::unique_ptr<Connection> connection_;
  bool stale_ = false;
};

}  // namespace layercast::inline store
