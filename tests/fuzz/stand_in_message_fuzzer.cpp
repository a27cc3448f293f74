// The input is a series of steps, each a byte that picks a host and lets time pass, a length and a
// message. Both ends get every message that parses, and whatever the collector then orders.
#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "cluster/standins/decider.h"
#include "cluster/standins/stand_in.h"
#include "core/base/bytes.h"
#include "core/base/error.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  constexpr std::uint32_t kSpeed = 20;
  const Homes homes{.seats = {10, 1, 100}, .machines = {0, 0, 1}};
  Instant now;
  Decider decider(homes, 1, now);
  StandIn host(homes, 0, 0, kSpeed, now);

  for (ByteView rest(data, size); rest.size() >= 2;) {
    const std::uint32_t sender = rest[0] % 4;
    now += std::chrono::milliseconds(rest[0] / 4 * 10);
    const ByteView bytes = rest.subspan(2, std::min<std::size_t>(rest[1], rest.size() - 2));
    rest = rest.subspan(2 + bytes.size());
    try {
      const StandInMessage message = parse_stand_in_message(as_text(bytes));
      ensure(parse_stand_in_message(serialize(message)) == message);
      if (const auto* order = std::get_if<GuestOrder>(&message);
          order != nullptr && host.obey(*order, now)) {
        ensure(host.own_places() == 10 && 10 + host.guests().count() <= kSpeed);
      }
      decider.hear(sender, message, now);
    } catch (const BadInput&) {
      decider.lose(sender);
    }
    for (const MessageToHost& sent : decider.review(now)) {
      if (const auto* order = std::get_if<GuestOrder>(&sent.message)) {
        ensure(homes.allow(sent.host, order->guests) && order->plays <= homes.seats_of(sent.host));
      }
    }
  }
  return 0;
}
