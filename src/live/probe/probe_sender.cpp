#include "live/probe/probe_sender.h"

#include <algorithm>
#include <utility>

namespace layercast::inline live {

ProbeSender::ProbeSender(Loop& loop, const UdpSender& socket, ProbeSchedule schedule,
                         std::size_t bytes, Complain complain)
    : loop_(loop),
      socket_(socket),
      packet_{schedule},
      bytes_(bytes),
      complain_(std::move(complain)),
      interval_(schedule.interval_ns),
      start_(BootClock::now()),
      timer_(loop.after({}, [this] { take_turn(); })) {}

void ProbeSender::end_soon() {
  const std::uint64_t end = packet_.turn + 1 + std::chrono::seconds(1) / interval_;
  std::uint64_t& turns = packet_.schedule.turns;
  turns = turns > 0 ? std::min(turns, end) : end;
}

void ProbeSender::take_turn() {
  packet_.turn = std::max<std::uint64_t>(packet_.turn, (BootClock::now() - start_) / interval_);
  if (!packet_.is_sound()) return loop_.stop();
  if (const std::error_code error = socket_.send(probe_datagram(packet_, bytes_)))
    complain_({"network", "the network does not take every packet: " + error.message()});
  ++packet_.sent_before;  // A broadcast would lose what the link refuses.
  const Instant next = start_ + interval_ * static_cast<std::int64_t>(++packet_.turn);
  timer_ = loop_.after(next - BootClock::now(), [this] { take_turn(); });
}

}  // namespace layercast::inline live
