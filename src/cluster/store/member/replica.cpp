#include "cluster/store/member/replica.h"

#include <thread>

#include "cluster/store/keys.h"

namespace layercast::inline store {
namespace {

using namespace std::chrono_literals;

// Enough for a change of membership on slow disks.
constexpr Duration kPatience = 3s;
constexpr Duration kPollPeriod = 20ms;

void await_listing(EtcdGateway& other, const Node& node, std::span<const Node> members,
                   MemberId id) {
  const Instant deadline = BootClock::now() + kPatience;
  while (other.identities_of(node, members) != std::vector{id}) {
    if (BootClock::now() > deadline) throw EtcdFailure(other.member().name() + " lags behind");
    std::this_thread::sleep_for(kPollPeriod);
  }
}

}  // namespace

Replica::Replica(const Layout& layout, const Node& self, const Keys& keys, Ledger ledger)
    : members_(layout.with_role(RoleKind::kStore)), own_(self, keys), ledger_(std::move(ledger)) {
  own_.set_patience(kPatience);
  for (const Node& other : members_) {
    if (other != self) others_.emplace_back(other, keys).set_patience(kPatience);
  }
}

void Replica::enrol() {
  // Either will do, since no change commits without both.
  EtcdGateway& voter = others_.front();
  for (const MemberId dead : voter.identities_of(own_.member(), members_)) voter.remove(dead);
  learner_ = voter.add_learner(own_.member());
  // A new etcd asks any member who it is. One that lagged would name the dead voter.
  for (EtcdGateway& other : others_) await_listing(other, own_.member(), members_, learner_);
}

Headway Replica::advance(const MemberState& me) {
  if (me.phase != Phase::kVoting) sync_.set_joining(me.config->generation);
  if (me.phase == Phase::kLearning && !promoted_) {
    promoted_ = seek_promotion();
    if (!promoted_) return Headway::kNone;
  }
  // One that joins takes over the turns of its last incarnation, which may be repeated.
  if (!filled_) {
    if (const Headway headway = bootstrap(*me.config, own_, sync_); headway != Headway::kServing)
      return headway;
  } else if (!is_voting()) {
    serves_while_filling_ = false;
    return Headway::kNone;
  }
  filled_ = true;
  if (!sync_.compare()) return Headway::kSome;
  if (me.phase != Phase::kVoting) ledger_.set_generation(me.config->generation);
  ledger_.scrub();
  sync_.set_joining(0);
  serves_while_filling_ = false;
  return Headway::kServing;
}

Headway Replica::lend(const ClusterConfig& config) {
  if (!lent_sync_) lent_sync_.emplace(others_.front(), ledger_);
  return bootstrap(config, others_.front(), *lent_sync_);
}

Headway Replica::bootstrap(const ClusterConfig& config, EtcdGateway& etcd, LedgerSync& sync) {
  const EtcdGateway::Answer state =
      etcd.transact({.reads = {turn_keys(), only(kOpenKey), unfilled_keys()}});
  if (state.records.contains(kOpenKey)) {
    if (!std::exchange(admitted_, true)) upload_.reset();
    sync.set_unfilled(unfilled_ranges(state.records));
    if (sync.unfilled().empty()) return Headway::kServing;
    serves_while_filling_ = true;
  }
  const std::size_t turn = state.counts.front();
  if (config.sources[turn % config.sources.size()] != own_.member().index) {
    return std::exchange(revision_, state.revision) < state.revision ? Headway::kSome
                                                                     : Headway::kNone;
  }
  if (deletions_shared_in_ == std::pair(turn, admitted_)) {
    if (!upload_) upload_.emplace(etcd, ledger_, own_.member().index, sync.unfilled());
    upload_->advance(config, turn);
  } else if (sync.share_deletions()) {
    deletions_shared_in_ = {turn, admitted_};
  }
  return Headway::kSome;
}

bool Replica::rescue() { return !admitted_ || sync_.rescue(); }

bool Replica::seek_promotion() {
  const EtcdGateway::Status status = own_.status();
  if (status.id != learner_) throw EtcdFailure("etcd is not the learner that was added");
  if (!status.learner) return true;
  others_.front().promote(learner_);
  return is_voting();
}

bool Replica::is_voting() {
  const EtcdGateway::Status status = own_.status();
  return status.leader != 0 && !status.learner;
}

}  // namespace layercast::inline store
