#include "cluster/store/etcd/peer_proxy.h"

#include <asio/read_until.hpp>
#include <asio/write.hpp>

#include <array>
#include <optional>

#include "cluster/layout/address.h"
#include "cluster/net/dial.h"
#include "cluster/net/endpoints.h"
#include "os/tcp.h"

namespace layercast::inline store {

using asio::ip::tcp;

// Copies bytes both ways between a caller and whom it wants, until either ends. Its handlers keep
// it alive.
class PeerProxy::Splice : public std::enable_shared_from_this<Splice> {
 public:
  Splice(Loop& loop, std::shared_ptr<AddressBook> addresses, tcp::socket caller)
      : loop_(loop),
        addresses_(std::move(addresses)),
        ends_{std::move(caller), tcp::socket(loop.context())} {}

  void connect_as_asked(std::vector<Node> members) {
    const auto asked = [this, self = shared_from_this(), members = std::move(members)](
                           const std::error_code& error, std::size_t /*count*/) {
      if (error) return;
      for (const Node& member : members) {
        const Node latest = member.latest();
        const std::uint16_t port = latest.port(Port::kEtcdPeer);
        if (request_.starts_with("CONNECT " + with_port(latest.address, port) + " ")) {
          return connect(latest.address, port, "HTTP/1.1 200 OK\r\n\r\n");
        }
      }
    };
    asio::async_read_until(ends_[kCaller], asio::dynamic_buffer(request_, kBufferBytes), "\r\n\r\n",
                           asked);
  }

  void connect(const std::string& address, std::uint16_t port, std::string_view greeting = {}) {
    const auto connected = [this, greeting](tcp::socket socket) {
      ends_[kCallee] = std::move(socket);
      std::error_code told_by_a_read;
      for (tcp::socket& end : ends_) {
        retransmit_eagerly(end.native_handle());
        end.set_option(tcp::no_delay(true), told_by_a_read);
      }
      asio::write(ends_[kCaller], asio::buffer(greeting), told_by_a_read);
      copy(kCaller, kCallee);
      copy(kCallee, kCaller);
      while_dialling_.reset();
    };
    while_dialling_ =
        loop_.after(kLinkTimeout, [self = shared_from_this()] { self->while_dialling_.reset(); });
    dial_.emplace(
        loop_, *addresses_, [address, port] { return std::pair(address, port); }, BootClock::now(),
        connected);
  }

 private:
  enum End { kCaller, kCallee };
  static constexpr std::size_t kBufferBytes = 16384;

  void copy(End from, End to) {
    const auto written = [this, self = shared_from_this(), from, to](const std::error_code& error,
                                                                     std::size_t /*count*/) {
      error ? close() : copy(from, to);
    };
    ends_[from].async_read_some(
        asio::buffer(bytes_[from]),
        [this, from, to, written](const std::error_code& error, std::size_t count) {
          if (error) return close();
          asio::async_write(ends_[to], asio::buffer(bytes_[from], count), written);
        });
  }

  void close() {
    std::error_code closed_anyway;
    for (tcp::socket& end : ends_) end.close(closed_anyway);
  }

  Loop& loop_;
  const std::shared_ptr<AddressBook> addresses_;
  std::array<tcp::socket, 2> ends_;
  std::array<std::array<char, kBufferBytes>, 2> bytes_{};
  std::string request_;
  std::optional<Dial> dial_;
  Subscription while_dialling_;
};

struct PeerProxy::State : std::enable_shared_from_this<State> {
  explicit State(const NodeContext& context)
      : loop(context.loop),
        members(context.layout.with_role(RoleKind::kStore)),
        for_peers{listen_on(loop.context(), listen_address(context.self.latest()),
                            context.self.latest().port(Port::kEtcdPeer))} {}

  struct Door {
    tcp::acceptor acceptor;
    Subscription retry;
  };

  void accept(Door& door) {
    door.acceptor.async_accept(
        [this, &door, alive = weak_from_this()](const std::error_code& error, tcp::socket caller) {
          if (alive.expired()) return;
          if (error) {  // Such as too many open files, which may pass.
            door.retry = loop.after(kQuickDial, [this, &door] { accept(door); });
            return;
          }
          const auto splice = std::make_shared<Splice>(loop, addresses, std::move(caller));
          &door == &for_peers ? splice->connect(kAddress, port_of_etcd)
                              : splice->connect_as_asked(members);
          accept(door);
        });
  }

  Loop& loop;
  const std::vector<Node> members;
  const std::shared_ptr<AddressBook> addresses = std::make_shared<AddressBook>(loop.context());
  Door for_peers;
  Door for_etcd{listen_on(loop.context(), kAddress, 0)};
  // If another program takes it first, etcd ends, and the next one gets another.
  const std::uint16_t port_of_etcd = listen_on(loop.context(), kAddress, 0).local_endpoint().port();
};

PeerProxy::PeerProxy(const NodeContext& context) : state_(std::make_shared<State>(context)) {
  set_eager_timer(state_->for_peers.acceptor.native_handle(), true);
  state_->accept(state_->for_peers);
  state_->accept(state_->for_etcd);
}

PeerProxy::~PeerProxy() = default;

std::uint16_t PeerProxy::port_of_etcd() const { return state_->port_of_etcd; }

std::uint16_t PeerProxy::port_for_etcd() const {
  return state_->for_etcd.acceptor.local_endpoint().port();
}

}  // namespace layercast::inline store
