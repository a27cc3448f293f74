#include "cluster/store/ledger_quorum.h"

#include <algorithm>

namespace layercast::inline store {
namespace {

constexpr Duration kPauseAfterRefusal = std::chrono::milliseconds(20);

}  // namespace

LedgerQuorum::LedgerQuorum(const Layout& layout, const Keys& keys) : network_(loop_, keys) {
  for (const Node& node : layout.with_role(RoleKind::kStore)) {
    dial(members_.at(node.index), node.latest());
  }
}

void LedgerQuorum::dial(Member& member, const Node& node) {
  member.node = node;
  member.link = network_.dial(
      node, kLedgerService,
      {.opened =
           [this, &member] {
             member.link->retransmit_eagerly();
             ask(member);
           },
       .received = [this, &member](std::string_view message) { hear(member, message); }});
}

bool LedgerQuorum::confirm(const Records& records, Duration limit) {
  request_ = {.number = request_.number + 1};
  for (const auto& [key, value] : records) request_.records[key] = digest_of(value);
  for (Member& member : members_) {
    // A link's time stands still between calls, so it would wait long at the old address.
    if (const Node latest = member.node.latest(); latest != member.node) dial(member, latest);
    member.synced = false;
    member.retry.reset();
    ask(member);
  }
  const auto majority = [this] {
    return std::ranges::count_if(members_, &Member::synced) > kStores / 2;
  };
  return loop_.run_until(majority, limit);
}

void LedgerQuorum::ask(Member& member) const { member.link->send(serialize(request_)); }

void LedgerQuorum::hear(Member& member, std::string_view message) {
  const std::optional<LedgerReply> reply = parse_ledger_reply(message);
  if (!reply || reply->number != request_.number) return;
  member.synced = reply->synced;
  if (!member.synced) member.retry = loop_.after(kPauseAfterRefusal, [&] { ask(member); });
}

}  // namespace layercast::inline store
