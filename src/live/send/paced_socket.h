// Puts packets on a network at their times.
#pragma once

#include <functional>

#include "cluster/net/loop.h"
#include "live/complaint.h"
#include "live/net/udp_socket.h"
#include "live/send/packet_queue.h"

namespace layercast::inline live {

// A network that fails costs the packets of that time, and nothing more.
class PacedSocket {
 public:
  // It makes a packet's datagram, as that leaves.
  using Sign = std::function<Bytes(ByteView packet)>;

  PacedSocket(Loop& loop, PacketQueue& queue, Sign sign, const UdpSender& socket,
              Complain complain);

  // Sends what is due, and goes on by itself until the queue is empty.
  void wake();

 private:
  Loop& loop_;
  PacketQueue& queue_;
  Sign sign_;
  const UdpSender& socket_;
  Complain complain_;
  Subscription timer_;
};

}  // namespace layercast::inline live
