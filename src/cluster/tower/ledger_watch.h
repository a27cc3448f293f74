// Whether a tower could have a plan confirmed. One member can answer a read, but that takes two.
#pragma once

#include <array>
#include <memory>

#include "cluster/node/role.h"

namespace layercast::inline tower {

class LedgerWatch {
 public:
  explicit LedgerWatch(const NodeContext& context);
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

}  // namespace layercast::inline tower
