// Puts packets on a network at their times.
#pragma once

#include "cluster/net/loop.h"
#include "live/complaint.h"
#include "live/net/udp_socket.h"
#include "live/send/pacer.h"

namespace layercast::inline live {

// A network that fails costs the packets of that time, and nothing more.
class PacedSocket {
 public:
  PacedSocket(Loop& loop, Pacer& pacer, const UdpSender& socket, Complain complain);

  // Sends what is due, and goes on by itself until the pacer is empty.
  void wake();

 private:
  Loop& loop_;
  Pacer& pacer_;
  const UdpSender& socket_;
  Complain complain_;
  Subscription timer_;
};

}  // namespace layercast::inline live
