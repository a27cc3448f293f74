#include "cluster/net/loop.h"

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <asio/signal_set.hpp>
#include <asio/steady_timer.hpp>

namespace layercast::inline net {
namespace {

// Something to wait for. The pending wait holds it weakly, so dropping its Subscription ends it.
template <typename Source>
struct Watch {
  // Arms the source, and is called again after each callback.
  using Arm = std::function<void(Source& source, Loop::Callback due)>;

  Source source;
  Arm arm;
  Loop::Callback callback;
};

template <typename Source>
void await(const std::shared_ptr<Watch<Source>>& watch) {
  watch->arm(watch->source, [weak = std::weak_ptr(watch)] {
    const auto alive = weak.lock();
    if (!alive) return;
    alive->callback();
    await(alive);
  });
}

template <typename Source>
Subscription subscribe(Source source, typename Watch<Source>::Arm arm, Loop::Callback callback) {
  auto watch = std::make_shared<Watch<Source>>(
      Watch<Source>{std::move(source), std::move(arm), std::move(callback)});
  await(watch);
  return watch;
}

auto unless_cancelled(Loop::Callback due) {
  return [due = std::move(due)](const std::error_code& error, auto... /*details*/) {
    if (!error) due();
  };
}

}  // namespace

Loop::Loop() : context_(std::make_unique<asio::io_context>(1)) {}

Loop::~Loop() = default;

void Loop::run() {
  const auto keep_running = asio::make_work_guard(*context_);
  context_->run();
  context_->restart();
}

bool Loop::run_until(const std::function<bool()>& done, Duration limit) {
  const auto end = std::chrono::steady_clock::now() + limit;
  bool held = done();
  {
    const auto keep_running = asio::make_work_guard(*context_);
    for (bool in_time = true; in_time && !held; held = done()) {
      in_time = context_->run_one_until(end) > 0;
    }
  }
  context_->restart();
  return held;
}

void Loop::stop() { context_->stop(); }

void Loop::post(Callback callback) { asio::post(*context_, std::move(callback)); }

Subscription Loop::after(Duration delay, Callback callback) {
  auto arm = [armed = false](asio::steady_timer& timer, Callback due) mutable {
    if (!std::exchange(armed, true)) timer.async_wait(unless_cancelled(std::move(due)));
  };
  return subscribe(asio::steady_timer(*context_, delay), arm, std::move(callback));
}

Subscription Loop::every(Duration period, Callback callback) {
  auto arm = [period](asio::steady_timer& timer, Callback due) {
    const auto skipped = (std::chrono::steady_clock::now() - timer.expiry()) / period;
    timer.expires_at(timer.expiry() + (skipped + 1) * period);
    timer.async_wait(unless_cancelled(std::move(due)));
  };
  return subscribe(asio::steady_timer(*context_, Duration::zero()), arm, std::move(callback));
}

Subscription Loop::on_signal(int number, Callback callback) {
  using Signals = std::unique_ptr<asio::signal_set>;
  auto arm = [](Signals& signals, Callback due) {
    signals->async_wait(unless_cancelled(std::move(due)));
  };
  return subscribe(std::make_unique<asio::signal_set>(*context_, number), arm, std::move(callback));
}

}  // namespace layercast::inline net
