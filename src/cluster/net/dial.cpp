#include "cluster/net/dial.h"

#include <algorithm>
#include <asio/io_context.hpp>
#include <utility>

#include "os/machine.h"
#include "os/tcp.h"

namespace layercast::inline net {

using asio::ip::tcp;

namespace {

Duration patience_after(Duration outage) {
  constexpr Duration kShortest = kQuickDial / 5;
  constexpr int kEarlyGrowth = 4;
  constexpr int kLateGrowth = 32;
  return std::min(kShortest + outage / kEarlyGrowth, kQuickDial) + outage / kLateGrowth;
}

// By the kernel's word, which a busy loop has yet to hear.
bool is_connected(const std::shared_ptr<tcp::socket>& socket) {
  std::error_code error;
  if (socket) socket->remote_endpoint(error);
  return socket && !error;
}

}  // namespace

Dial::Dial(Loop& loop, AddressBook& addresses, Target target, Instant since, Done done)
    : loop_(loop),
      addresses_(addresses),
      target_(std::move(target)),
      since_(since),
      done_(std::move(done)) {
  begin(first_);
}

void Dial::begin(SharedSocket& attempt) {
  attempt = std::make_shared<tcp::socket>(loop_.context());
  const auto found = [this, weak = std::weak_ptr(attempt)](
                         const std::error_code& error, const AddressBook::Endpoints& endpoints) {
    if (weak.expired()) return;
    if (error || endpoints.empty()) return finish(tcp::socket(loop_.context()));
    connect(weak.lock(), endpoints);
  };
  const auto [address, port] = target_();
  addresses_.find(address, port, found);
  timer_ = loop_.after(patience_after(BootClock::now() - since_), [this] { try_again(); });
}

// Asio's own walk through the endpoints leaves no moment to set a socket's options.
void Dial::connect(const SharedSocket& attempt, const AddressBook::Endpoints& endpoints) {
  std::error_code told_by_connect;
  attempt->close(told_by_connect);
  attempt->open(endpoints.front().protocol(), told_by_connect);
  // The process has room for one file a link, and quick attempts must not take that.
  const auto files = static_cast<std::size_t>(attempt->native_handle());
  if (attempt == quick_ && (!attempt->is_open() || files > open_file_limit() / 2)) {
    return quick_.reset();
  }
  set_eager_timer(attempt->native_handle(), true);
  const auto ended = [this, weak = std::weak_ptr(attempt),
                      endpoints](const std::error_code& error) {
    const SharedSocket socket = weak.lock();
    if (!socket) return;
    if (!error) return answered(socket);
    was_answered_ = was_answered_ || error == asio::error::connection_refused;
    if (endpoints.size() == 1) return finish(tcp::socket(loop_.context()));
    connect(socket, AddressBook::Endpoints(endpoints.begin() + 1, endpoints.end()));
  };
  attempt->async_connect(endpoints.front(), ended);
}

void Dial::try_again() {
  if (is_connected(quick_)) return;
  if (first_is_spare_) return finish(std::move(*first_));
  if (!is_connected(first_)) begin(quick_);
}

// A connection whose SYN was repeated may begin with a window of one packet and a long timer. If it
// was a cut that held it up, a new one is better.
void Dial::answered(const SharedSocket& attempt) {
  if (attempt != first_ || !has_retransmitted(attempt->native_handle())) {
    return finish(std::move(*attempt));
  }
  first_is_spare_ = true;
  if (!is_connected(quick_)) begin(quick_);
}

void Dial::finish(tcp::socket socket) {
  was_answered_ = was_answered_ || socket.is_open();
  first_.reset();
  quick_.reset();
  timer_.reset();
  std::exchange(done_, nullptr)(std::move(socket));
}

}  // namespace layercast::inline net
