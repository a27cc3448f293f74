#include "cluster/store/member/peer_links.h"

#include <spdlog/spdlog.h>

#include "cluster/layout/authority.h"
#include "cluster/store/member/ledger_service.h"
#include "cluster/store/messages.h"
#include "os/random_id.h"

namespace layercast::inline store {
namespace {

constexpr const char* kService = "store";

}  // namespace

PeerLinks::PeerLinks(const NodeContext& context, const std::function<void()>& changed)
    : layout_(context.layout),
      signer_(context.keys),
      self_(context.self.index),
      process_(random_id()),
      service_(context.network.serve(kService, [this, &context](std::unique_ptr<Link> link) {
        const Node* node = context.layout.certified(link->peer());
        if (node == nullptr || node->role != RoleKind::kStore) {
          return refused_store_links(context.metrics).Increment();
        }
        admit(std::move(link));
      })) {
  for (const Node& peer : context.layout.with_role(RoleKind::kStore)) {
    if (peer.index == self_) continue;
    const auto hear = [this, index = peer.index, changed](const std::optional<MemberState>& state) {
      members_[index] = state;
      if (state) note_certificates(*state);
      if (members_[self_]) tell(*members_[self_]);
      changed();
    };
    const auto opened = [this, place = dialled_.size()] {
      const Link& link = *dialled_[place];
      certificates_[link.peer()] = link.peer_certificate();
    };
    dialled_.push_back(context.network.dial(
        peer, kService,
        {.opened = opened,
         .received = [hear](std::string_view message) { hear(parse_member_state(message)); },
         .closed = [hear] { hear(std::nullopt); }}));
  }
}

std::string PeerLinks::own_authorities() const {
  std::string text;
  for (const auto& [name, certificate] : certificates_) text += as_own_authority(name, certificate);
  return text;
}

void PeerLinks::note_certificates(const MemberState& peer) {
  for (const std::string& certificate : peer.certificates) {
    if (certificates_.size() == kStores - 1) return;
    try {
      const Node* owner = layout_.find(signer_.owner_of(certificate));
      if (owner != nullptr && owner->role == RoleKind::kStore && owner->index != self_) {
        certificates_.try_emplace(owner->name(), certificate);
      }
    } catch (const BadInput& error) {
      spdlog::warn("a member passed on a certificate, but {}", error.what());
    }
  }
}

void PeerLinks::announce(MemberState me) {
  for (const auto& [name, certificate] : certificates_) me.certificates.push_back(certificate);
  tell(std::move(me));
}

void PeerLinks::yield_name(bool yields) {
  yields_ = yields;
  if (yields) listeners_.clear();
  if (members_[self_]) tell(*members_[self_]);
}

void PeerLinks::tell(MemberState me) {
  me.process = yields_ ? 0 : process_;
  for (std::uint32_t index = 0; index < kStores; ++index) {
    if (index == self_) continue;
    std::optional<MemberState>& other = members_[index];
    me.heard[index] = other ? holder_of(*other) : NameHolder();
    // Our own earlier claim is no namesake's.
    if (yields_ && other && other->heard[self_].process == process_) other->heard[self_] = {};
  }
  if (members_[self_] == me) return;
  members_[self_] = me;
  for (const std::unique_ptr<Link>& link : listeners_) link->send(serialize(me));
}

void PeerLinks::admit(std::unique_ptr<Link> link) {
  if (members_[self_]) link->send(serialize(*members_[self_]));
  const auto place = listeners_.insert(listeners_.end(), std::move(link));
  (*place)->set_handlers({.closed = [this, place] { listeners_.erase(place); }});
}

}  // namespace layercast::inline store
