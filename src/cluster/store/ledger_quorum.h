#pragma once

#include <array>
#include <memory>

#include "cluster/net/network.h"
#include "cluster/store/messages.h"

namespace layercast::inline store {

// A client's links to the members' ledgers. They have a loop of their own, which runs only during a
// call. One thread at a time may use an object.
class LedgerQuorum {
 public:
  LedgerQuorum(const Layout& layout, const Keys& keys);

  // Whether two members say, within `limit`, that they have synced exactly these records.
  bool confirm(const Records& records, Duration limit);

  // Has that member pass the transaction on to its etcd: see member/relay.h. Throws EtcdFailure if
  // either refuses or is silent for `patience`, and at once if only other members are within reach.
  Transaction::Answer relay(std::size_t index, const Transaction& transaction, Duration patience);

 private:
  struct Member {
    Node node;  // As of the last dial().
    std::unique_ptr<Link> link;
    bool synced = false;
    Subscription retry;
  };

  void dial(Member& member, const Node& node);
  void begin(LedgerRequest request, const Member* only_to = nullptr);
  void ask(Member& member) const;
  void hear(Member& member, std::string_view message);

  Loop loop_;
  Network network_;
  LedgerRequest request_;
  const Member* only_to_ = nullptr;
  std::optional<LedgerReply> reply_;  // From that one.
  std::array<Member, kStores> members_;
};

}  // namespace layercast::inline store
