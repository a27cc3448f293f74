// A UDP socket beside a TCP connection, between the same two addresses and ports. So neither end
// has an address to announce, and a firewall sees traffic in both directions.
#pragma once

#include <asio/ip/tcp.hpp>
#include <asio/ip/udp.hpp>

#include <functional>
#include <memory>
#include <string_view>

#include "cluster/net/datagram_session.h"

namespace layercast::inline net {

// A channel whose socket cannot be had just carries nothing.
class DatagramChannel : public std::enable_shared_from_this<DatagramChannel> {
 public:
  // It may close the channel.
  using Receiver = std::function<void(std::string_view message)>;

  DatagramChannel(asio::ip::tcp::socket& beside, const DatagramKeys& keys, Traffic& traffic);

  // `receive` is called from the loop, until close().
  void start(Receiver receive);
  void close();

  // False if the message must go another way.
  bool send(ShardedMessage& message);
  bool is_usable() const { return session_.is_usable(); }
  void tick();
  // Hands on, within this call, all that has arrived.
  void catch_up();

 private:
  void await();
  void read(std::size_t most);
  bool write(const std::optional<Burst>& burst);

  asio::ip::udp::socket socket_;
  DatagramSession session_;
  Traffic& traffic_;
  Receiver receive_;
  bool batching_ = true;
  // The length at which the kernel cuts what it is given. 0 for none.
  int cut_at_ = 0;
};

}  // namespace layercast::inline net
