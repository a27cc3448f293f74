#include "cluster/tower/ledger_watch.h"

#include <algorithm>

#include "cluster/feed/timing.h"
#include "cluster/store/messages.h"

namespace layercast::inline tower {

LedgerWatch::LedgerWatch(const NodeContext& context) {
  for (const Node& node : context.layout.with_role(RoleKind::kStore)) {
    Member& member = members_.at(node.index);
    const auto ask = [&member] { member.link->send(serialize(LedgerRequest{.number = 1})); };
    const auto hear = [&member, &loop = context.loop, ask](std::string_view message) {
      const std::optional<LedgerReply> reply = parse_ledger_reply(message);
      member.serves = reply && reply->synced;
      member.next_question = loop.after(member.serves ? kLinkTimeout / 3 : kBeat, ask);
    };
    member.link = context.network.dial(
        node, kLedgerService,
        {.opened = ask, .received = hear, .closed = [&member] { member.serves = false; }});
  }
}

bool LedgerWatch::reaches_a_majority() const {
  return std::ranges::count_if(members_, &Member::serves) > kStores / 2;
}

}  // namespace layercast::inline tower
