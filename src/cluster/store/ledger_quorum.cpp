#include "cluster/store/ledger_quorum.h"

#include <algorithm>

#include "cluster/store/etcd/gateway.h"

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

void LedgerQuorum::begin(LedgerRequest request, const Member* only_to) {
  request.number = request_.number + 1;
  request_ = std::move(request);
  only_to_ = only_to;
  reply_.reset();
  for (Member& member : members_) {
    // A link's time stands still between calls, so it would wait long at the old address.
    if (const Node latest = member.node.latest(); latest != member.node) dial(member, latest);
    member.synced = false;
    member.retry.reset();
    ask(member);
  }
}

bool LedgerQuorum::confirm(const Records& records, Duration limit) {
  LedgerRequest request;
  for (const auto& [key, value] : records) request.records[key] = digest_of(value);
  begin(std::move(request));
  const auto majority = [this] {
    return std::ranges::count_if(members_, &Member::synced) > kStores / 2;
  };
  return loop_.run_until(majority, limit);
}

Transaction::Answer LedgerQuorum::relay(std::size_t index, const Transaction& transaction,
                                        Duration patience) {
  begin({.transaction = transaction, .patience = patience}, &members_.at(index));
  const Link& link = *members_[index].link;
  const auto is_over = [&] {
    const auto is_open = [](const Member& member) { return member.link->is_open(); };
    return reply_ || (!link.is_open() && std::ranges::any_of(members_, is_open));
  };
  for (Duration left = patience; left > Duration::zero() && !loop_.run_until(is_over, left);) {
    left = link.heard_at() + patience - BootClock::now();
  }
  if (!reply_) throw EtcdFailure(link.peer() + ": no answer");
  if (!reply_->answer) throw EtcdFailure(reply_->failure);
  return std::move(*reply_->answer);
}

void LedgerQuorum::ask(Member& member) const {
  if (only_to_ == nullptr || only_to_ == &member) member.link->send(serialize(request_));
}

void LedgerQuorum::hear(Member& member, std::string_view message) {
  std::optional<LedgerReply> reply = parse_ledger_reply(message);
  if (!reply || reply->number != request_.number) return;
  if (only_to_ != nullptr) {
    reply_ = std::move(reply);
    return;
  }
  member.synced = reply->synced;
  if (!member.synced) member.retry = loop_.after(kPauseAfterRefusal, [&] { ask(member); });
}

}  // namespace layercast::inline store
