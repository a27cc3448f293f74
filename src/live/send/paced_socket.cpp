#include "live/send/paced_socket.h"

#include <utility>

namespace layercast::inline live {

PacedSocket::PacedSocket(Loop& loop, Pacer& pacer, const UdpSender& socket, Complain complain)
    : loop_(loop), pacer_(pacer), socket_(socket), complain_(std::move(complain)) {}

void PacedSocket::wake() {
  const std::uint64_t overdue = pacer_.overdue();
  for (const Bytes& datagram : pacer_.take_due(BootClock::now())) {
    if (const std::error_code error = socket_.send(datagram))
      complain_({"network", "the network does not take every packet: " + error.message()});
  }
  if (pacer_.overdue() > overdue)
    complain_({"overdue", "this process stood still, and dropped packets whose time had passed"});
  const std::optional<Instant> next = pacer_.next_due();
  timer_ = next ? loop_.after(*next - BootClock::now(), [this] { wake(); }) : Subscription();
}

}  // namespace layercast::inline live
