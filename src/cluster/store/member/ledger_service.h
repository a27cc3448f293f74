#pragma once

#include <functional>
#include <list>
#include <memory>

#include "cluster/node/role.h"
#include "cluster/store/member/relay.h"
#include "cluster/store/records.h"

namespace layercast::inline store {

Counter& refused_store_links(Metrics& metrics);

// A member's end of LedgerQuorum's links.
class LedgerService {
 public:
  // It may be called at any later time on the loop, or never.
  using Reply = std::function<void(bool synced)>;
  using Sync = std::function<void(const Digests& records, const Reply& reply)>;

  LedgerService(const NodeContext& context, Sync sync);

 private:
  void admit(const std::shared_ptr<Link>& link);

  Sync sync_;
  Relay relay_;
  std::list<std::shared_ptr<Link>> clients_;
  Subscription service_;
};

}  // namespace layercast::inline store
