#pragma once

#include <cstddef>
#include <deque>
#include <memory>

#include "cluster/net/loop.h"

namespace layercast::inline net {

// Lets only a few dials begin in each turn of the loop. A turn lasts as long as the handshakes in
// it, so dials go as fast as this process can finish them, and open links are served in between.
// A node that does not answer holds up no other.
class DialQueue {
 public:
  static constexpr std::size_t kPerTurn = 16;

  explicit DialQueue(Loop& loop) : loop_(loop) {}

  // Calls `dial` at once if this turn has room, and otherwise after all that came before it.
  [[nodiscard]] Subscription enter(Loop::Callback dial);

 private:
  void admit();

  Loop& loop_;
  std::deque<std::weak_ptr<Loop::Callback>> waiting_;
  std::size_t begun_ = 0;  // In this turn.
  Subscription next_turn_;
};

}  // namespace layercast::inline net
