#include "cluster/net/dial_queue.h"

#include <utility>

namespace layercast::inline net {

Subscription DialQueue::enter(Loop::Callback dial) {
  auto entry = std::make_shared<Loop::Callback>(std::move(dial));
  waiting_.push_back(entry);
  admit();
  return entry;
}

void DialQueue::admit() {
  while (begun_ < kPerTurn && !waiting_.empty()) {
    const std::shared_ptr<Loop::Callback> dial = waiting_.front().lock();
    waiting_.pop_front();
    if (!dial) continue;
    if (begun_++ == 0) {
      // A timer comes after the sockets that are ready by then.
      next_turn_ = loop_.after(Duration::zero(), [this] {
        begun_ = 0;
        admit();
      });
    }
    (*dial)();
  }
}

}  // namespace layercast::inline net
