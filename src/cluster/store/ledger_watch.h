// Whether a client could have a record confirmed, which takes two members, and how far off those
// are.
#pragma once

#include <array>
#include <memory>

#include "cluster/net/network.h"

namespace layercast::inline store {

class LedgerWatch {
 public:
  LedgerWatch(Loop& loop, Network& network, const Layout& layout);
  LedgerWatch(const LedgerWatch&) = delete;
  LedgerWatch& operator=(const LedgerWatch&) = delete;

  // Most members are within reach, and last said that they serve.
  bool reaches_a_majority() const;
  // Most members answer within this time. One late answer does not count, since either end may have
  // stood still. 0 until enough have answered.
  Duration round_trip() const;

 private:
  struct Member {
    std::unique_ptr<Link> link;
    bool serves = false;
    Instant asked_at;
    std::array<Duration, 2> last_trips{};  // On this link. 0 for none.
    Subscription next_question;
  };

  std::array<Member, kStores> members_;
};

}  // namespace layercast::inline store
