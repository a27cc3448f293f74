// One TLS connection that carries frames: a 4-byte little-endian length, then the bytes. A length
// of 0 only keeps the connection alive, and all ones stands for an empty message.
// It may have a DatagramChannel beside it, whose keys come from the same handshake.
#pragma once

#include <asio/ip/tcp.hpp>
#include <asio/ssl/stream.hpp>

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "cluster/net/datagram_channel.h"
#include "cluster/net/network.h"

namespace layercast::inline net {

// How often each connection's tick() must be called.
inline constexpr Duration kConnectionTick = std::chrono::milliseconds(500);

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // Called from the loop alone, never from within a call to the connection.
  class Observer {
   public:
    // The other end has shown a certificate of this cluster.
    virtual void secured() {}
    virtual void kept_alive() {}
    virtual void received(std::string_view message) = 0;
    virtual void ended() = 0;

   protected:
    ~Observer() = default;
  };

  Connection(asio::ip::tcp::socket socket, asio::ssl::context& tls, Traffic& traffic);

  // The socket was accepted.
  void answer();
  // The socket was not open, and this one, which a Dial has connected, takes its place.
  void call(asio::ip::tcp::socket socket);

  // Null: tell nobody.
  void observe(Observer* observer) { observer_ = observer; }

  const std::string& peer() const { return peer_; }
  // See Link for these two. The connection must be secured.
  std::string peer_address() const;
  std::string peer_certificate();
  // Why it closed, if the other end runs another version.
  const std::string& conflict() const { return conflict_; }
  bool is_closed() const { return closed_; }
  // See Link.
  std::optional<Instant> connected_at();
  Instant heard_at() const { return heard_at_; }
  std::size_t backlog() const { return waiting_.size() + writing_.size(); }

  void send(std::string_view message);
  void keep_alive();
  void keep_alive_sparingly() { idle_ticks_ = 3; }
  void retransmit_eagerly();
  bool is_slowed_by_loss() const;

  // See Link. The connection must be secured.
  bool send_datagrams(ShardedMessage& message);
  void allow_datagrams();

  // Keeps an idle connection alive, and closes a silent one. Silence is counted in ticks, so a
  // process that stood still does not blame the other end.
  void tick();

  void close();
  void close_if_accepted() {
    if (accepted_) close();
  }

 private:
  // Wraps the next step: it is skipped after close(), and an error closes the connection.
  template <typename Step>
  auto then(Step step);

  void refuse(const std::error_code& reason);
  void refuse_version();
  void shake_hands(asio::ssl::stream_base::handshake_type side);
  void read();
  void deliver();
  void queue(std::uint32_t length, std::string_view bytes);
  void write();

  asio::ssl::stream<asio::ip::tcp::socket> stream_;
  Traffic& traffic_;
  std::shared_ptr<DatagramChannel> datagrams_;
  Observer* observer_ = nullptr;
  std::string peer_;
  std::string conflict_;
  Instant heard_at_;
  std::optional<Instant> connected_at_;
  bool accepted_ = false;
  bool lacks_bbr_ = false;
  bool secured_ = false;
  bool greeted_ = false;  // Keep-alives begin only after the owner's first frame.
  bool closed_ = false;

  std::int64_t ticks_to_live_;
  int idle_ticks_ = 2;  // Before a keep-alive.
  int ticks_since_send_ = 0;
  int eager_ticks_ = 0;  // Until the socket gets the usual timer. 0: it keeps the one that it has.

  std::string input_;
  std::size_t input_filled_ = 0;
  std::size_t records_under_key_ = 0;
  std::string waiting_;
  std::string writing_;
};

}  // namespace layercast::inline net
