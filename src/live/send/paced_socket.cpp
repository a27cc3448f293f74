#include "live/send/paced_socket.h"

#include <utility>

namespace layercast::inline live {

PacedSocket::PacedSocket(Loop& loop, PacketQueue& queue, Sign sign, const UdpSender& socket,
                         Complain complain)
    : loop_(loop),
      queue_(queue),
      sign_(std::move(sign)),
      socket_(socket),
      complain_(std::move(complain)) {}

void PacedSocket::wake() {
  const std::uint64_t overdue = queue_.overdue();
  queue_.send_due(BootClock::now(), [this](ByteView packet) {
    const std::error_code error = socket_.send(sign_(packet));
    if (error) complain_({"network", "the network does not take every packet: " + error.message()});
    return !error;
  });
  if (queue_.overdue() > overdue)
    complain_({"overdue", "this process stood still, and dropped packets whose time had passed"});
  const std::optional<Instant> next = queue_.next_due();
  timer_ = next ? loop_.after(*next - BootClock::now(), [this] { wake(); }) : Subscription();
}

}  // namespace layercast::inline live
