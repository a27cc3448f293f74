// A node's one thread of events. Every callback runs on the thread that calls run(), and an
// exception from one leaves run().
#pragma once

#include <functional>
#include <memory>

#include "os/clock.h"

namespace asio {
class io_context;
}

namespace layercast::inline net {

// Keeps a timer or a watch alive. After it is reset or destroyed, which its own callback may do,
// the callback never runs again.
using Subscription = std::shared_ptr<void>;

class Loop {
 public:
  using Callback = std::function<void()>;

  Loop();
  ~Loop();

  // Until stop().
  void run();
  // Until `done` holds, which is asked after every callback, or `limit` has passed. Returns
  // whether it held, and does not ask again once it has.
  bool run_until(const std::function<bool()>& done, Duration limit);

  // Any thread may call these two.
  void stop();
  void post(Callback callback);

  [[nodiscard]] Subscription after(Duration delay, Callback callback);
  // Beats that come due while the thread is busy are skipped, not made up.
  [[nodiscard]] Subscription every(Duration period, Callback callback);
  [[nodiscard]] Subscription on_signal(int number, Callback callback);

  asio::io_context& context() { return *context_; }

 private:
  std::unique_ptr<asio::io_context> context_;
};

}  // namespace layercast::inline net
