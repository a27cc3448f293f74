// etcd checks no single request: whom it admits may overwrite or delete any key. So it admits no
// tower. A member passes on a tower's transactions, and only those that change no record.
#pragma once

#include <functional>
#include <list>

#include "cluster/net/worker.h"
#include "cluster/node/role.h"
#include "cluster/store/etcd/gateway.h"
#include "cluster/store/messages.h"

namespace layercast::inline store {

// Whether it does no more than read, and give plans to segments that have none. Nor may it do that
// while a ledger has yet to fill in the segment's plan.
bool only_adds_plans(const Transaction& transaction);

class Relay {
 public:
  // Its number is left 0.
  using Reply = std::function<void(LedgerReply reply)>;

  explicit Relay(const NodeContext& context) : context_(context) {}

  // Replies on the loop, also if it refuses, or if etcd is silent for longer than `patience`.
  void pass_on(Transaction transaction, Duration patience, Reply reply);

 private:
  // Calls block, and one that waits for a leader must not hold up the next.
  struct Lane {
    explicit Lane(const NodeContext& context)
        : etcd(context.self, context.keys), worker(context.loop) {}

    EtcdGateway etcd;  // The worker's alone.
    Worker worker;
    bool is_busy = false;
  };

  const NodeContext context_;
  std::list<Lane> lanes_;
};

}  // namespace layercast::inline store
