#include "cluster/net/connection.h"

#include <spdlog/spdlog.h>
#include <asio/post.hpp>
#include <asio/ssl/error.hpp>
#include <asio/write.hpp>

#include <bit>
#include <cstring>

#include "cluster/layout/address.h"
#include "cluster/net/tls.h"
#include "core/base/error.h"
#include "os/tcp.h"

namespace layercast::inline net {
namespace {

using asio::ip::tcp;

static_assert(std::endian::native == std::endian::little);

constexpr std::uint32_t kKeepAlive = 0;
constexpr std::uint32_t kEmptyMessage = 0xffffffff;
constexpr std::size_t kLengthBytes = sizeof(std::uint32_t);
constexpr std::size_t kTlsRecordBytes = 16384;
// AES-GCM is safe for 2^24.5 records (RFC 8446, section 5.5), and OpenSSL does not count them. A
// new key costs microseconds, so it comes soon enough to be in everyday use.
constexpr std::size_t kRecordsPerKey = 4096;

constexpr std::int64_t kSilentTicks = kLinkTimeout / kConnectionTick;
// A collector that comes back shakes hands with every host at once, and needs longer.
constexpr std::int64_t kHandshakeTicks = 4 * kSilentTicks;
// A link begins with about ten short messages in turn, and each lost one stalls it. So a socket
// comes with the eager timer. It does not keep that, which would take a queue on a stream's way for
// a loss.
constexpr int kEagerTicks = 3;

// A link works without either setting. Returns whether it may meet losses, and was refused BBR.
bool tune(tcp::socket& socket) {
  std::error_code ignored;
  socket.set_option(tcp::no_delay(true), ignored);
  return !socket.remote_endpoint(ignored).address().is_loopback() &&
         !use_bbr(socket.native_handle());
}

}  // namespace

Connection::Connection(tcp::socket socket, asio::ssl::context& tls, Traffic& traffic)
    : stream_(std::move(socket), tls), traffic_(traffic), ticks_to_live_(kSilentTicks) {}

template <typename Step>
auto Connection::then(Step step) {
  return [self = shared_from_this(), step](const std::error_code& error, const auto&... results) {
    if (self->closed_) return;
    if (!error) return step(results...);
    if (!self->secured_ && error.category() == asio::error::get_ssl_category()) self->refuse(error);
    self->close();
  };
}

// Only the first is logged, since a node with the wrong keys dials again and again.
void Connection::refuse(const std::error_code& reason) {
  if (traffic_.strangers_refused++ > 0) return;
  std::error_code gone;
  spdlog::warn("a handshake with {} failed: {}. Are its keys and ours from the same `init`?",
               stream_.next_layer().remote_endpoint(gone).address().to_string(), reason.message());
}

void Connection::refuse_version() {
  if (traffic_.other_versions_refused++ == 0) spdlog::error("{}", conflict_);
  close();
}

std::string Connection::peer_address() const {
  std::error_code gone;
  const tcp::endpoint peer = stream_.next_layer().remote_endpoint(gone);
  return gone ? "" : canonical_address(peer.address().to_string());
}

std::string Connection::peer_certificate() {
  return net::peer_certificate(stream_.native_handle());
}

std::optional<Instant> Connection::connected_at() {
  if (!connected_at_ || secured_ || closed_) return connected_at_;
  const auto since = since_probe_answered(stream_.next_layer().native_handle());
  return since ? BootClock::now() - *since : connected_at_;
}

void Connection::answer() {
  accepted_ = true;
  shake_hands(asio::ssl::stream_base::server);
}

void Connection::call(tcp::socket socket) {
  if (closed_) return;
  stream_.next_layer() = std::move(socket);
  set_probing(stream_.next_layer().native_handle(), true);
  shake_hands(asio::ssl::stream_base::client);
}

void Connection::shake_hands(asio::ssl::stream_base::handshake_type side) {
  connected_at_ = BootClock::now();
  lacks_bbr_ = tune(stream_.next_layer());
  ticks_to_live_ = kHandshakeTicks;
  eager_ticks_ = kEagerTicks;
  stream_.async_handshake(side, then([this] {
                            peer_ = peer_name(stream_.native_handle());
                            conflict_ = version_conflict(stream_.native_handle());
                            if (!conflict_.empty()) return refuse_version();
                            secured_ = true;
                            if (!accepted_)
                              set_probing(stream_.next_layer().native_handle(), false);
                            read();
                            if (observer_ != nullptr) observer_->secured();
                          }));
}

void Connection::read() {
  if (input_.size() < input_filled_ + kTlsRecordBytes) {
    input_.resize(input_filled_ + kTlsRecordBytes);
  }
  stream_.async_read_some(asio::buffer(input_) + input_filled_, then([this](std::size_t count) {
                            input_filled_ += count;
                            traffic_.bytes_received += count;
                            ticks_to_live_ = kSilentTicks;
                            heard_at_ = BootClock::now();
                            deliver();
                            if (!closed_) read();
                          }));
}

void Connection::deliver() {
  // A message that passed the datagrams which came before it would make them look lost.
  if (datagrams_) datagrams_->catch_up();
  std::string_view rest(input_.data(), input_filled_);
  while (!closed_ && observer_ != nullptr && rest.size() >= kLengthBytes) {
    std::uint32_t length = 0;
    std::memcpy(&length, rest.data(), kLengthBytes);
    const std::size_t size = length == kEmptyMessage ? 0 : length;
    if (size > kMaxMessageBytes) return close();
    if (rest.size() < kLengthBytes + size) break;
    if (length == kKeepAlive) {
      observer_->kept_alive();
    } else {
      observer_->received(rest.substr(kLengthBytes, size));
    }
    rest.remove_prefix(kLengthBytes + size);
  }
  if (rest.size() < input_filled_) std::memmove(input_.data(), rest.data(), rest.size());
  input_filled_ = rest.size();
}

void Connection::send(std::string_view message) {
  ensure(message.size() <= kMaxMessageBytes);
  queue(message.empty() ? kEmptyMessage : message.size(), message);
}

void Connection::keep_alive() { queue(kKeepAlive, {}); }

void Connection::retransmit_eagerly() {
  eager_ticks_ = 0;
  os::retransmit_eagerly(stream_.next_layer().native_handle());
}

bool Connection::is_slowed_by_loss() const {
  // Datagrams take a moment to be tried.
  return lacks_bbr_ && datagrams_ && !datagrams_->is_usable() &&
         BootClock::now() > *connected_at_ + kConnectionTick;
}

bool Connection::send_datagrams(ShardedMessage& message) {
  return !closed_ && datagrams_ && datagrams_->send(message);
}

void Connection::allow_datagrams() {
  if (closed_ || datagrams_) return;
  datagrams_ = std::make_shared<DatagramChannel>(
      stream_.next_layer(), export_datagram_keys(stream_.native_handle()), traffic_);
  datagrams_->start([this](std::string_view message) {
    if (observer_ != nullptr) observer_->received(message);
  });
}

void Connection::queue(std::uint32_t length, std::string_view bytes) {
  if (closed_) return;
  if (backlog() == 0) {
    asio::post(stream_.get_executor(), [self = shared_from_this()] { self->write(); });
  }
  waiting_.append(reinterpret_cast<const char*>(&length), kLengthBytes).append(bytes);
  ticks_since_send_ = 0;
  greeted_ = true;
}

void Connection::write() {
  if (closed_ || waiting_.empty()) return;
  writing_.swap(waiting_);
  records_under_key_ += divide_up(writing_.size(), kTlsRecordBytes);
  if (records_under_key_ >= kRecordsPerKey &&
      SSL_key_update(stream_.native_handle(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
    records_under_key_ = 0;
    ++traffic_.keys_updated;
  }
  asio::async_write(stream_, asio::buffer(writing_), then([this](std::size_t count) {
                      traffic_.bytes_sent += count;
                      writing_.clear();
                      write();
                    }));
}

void Connection::tick() {
  if (--ticks_to_live_ < 0) return close();
  if (eager_ticks_ > 0 && --eager_ticks_ == 0) {
    set_eager_timer(stream_.next_layer().native_handle(), false);
  }
  if (greeted_ && ++ticks_since_send_ >= idle_ticks_) keep_alive();
  if (datagrams_) datagrams_->tick();
}

void Connection::close() {
  if (std::exchange(closed_, true)) return;
  std::error_code closed_anyway;
  stream_.next_layer().close(closed_anyway);
  if (datagrams_) datagrams_->close();
  asio::post(stream_.get_executor(), [self = shared_from_this()] {
    if (self->observer_ != nullptr) self->observer_->ended();
  });
}

}  // namespace layercast::inline net
