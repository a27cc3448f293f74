#include "cluster/store/ledger_watch.h"

#include <algorithm>
#include <vector>

#include "cluster/feed/timing.h"
#include "cluster/store/messages.h"

namespace layercast::inline store {

LedgerWatch::LedgerWatch(Loop& loop, Network& network, const Layout& layout) {
  for (const Node& node : layout.with_role(RoleKind::kStore)) {
    Member& member = members_.at(node.index);
    const auto ask = [&member] {
      member.next_question.reset();
      member.asked_at = BootClock::now();
      member.link->send(serialize(LedgerRequest{.number = 1}));
    };
    const auto hear = [&member, &loop, ask](std::string_view message) {
      const std::optional<LedgerReply> reply = parse_ledger_reply(message);
      member.serves = reply && reply->synced;
      member.last_trips[0] = member.last_trips[1];
      member.last_trips[1] = BootClock::now() - member.asked_at;
      member.next_question = loop.after(member.serves ? kLinkTimeout / 3 : kBeat, ask);
    };
    const auto forget = [&member] {
      member.serves = false;
      member.last_trips = {};
    };
    member.link =
        network.dial(node, kLedgerService, {.opened = ask, .received = hear, .closed = forget});
  }
}

bool LedgerWatch::reaches_a_majority() const {
  return std::ranges::count_if(members_, &Member::serves) > kStores / 2;
}

Duration LedgerWatch::round_trip() const {
  std::vector<Duration> trips;
  for (const Member& member : members_) {
    const Duration trip = std::ranges::min(member.last_trips);
    if (trip > Duration::zero()) trips.push_back(trip);
  }
  std::ranges::sort(trips);
  return trips.size() > kStores / 2 ? trips[kStores / 2] : Duration::zero();
}

}  // namespace layercast::inline store
