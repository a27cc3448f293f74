#include "cluster/store/membership.h"

#include <thread>

namespace layercast::inline store {
namespace {

using namespace std::chrono_literals;

// Enough for a change of membership on slow disks.
constexpr Duration kPatience = 3s;
constexpr Duration kPollPeriod = 20ms;

// Within etcd's limits of 128 operations and 1.5 MiB a transaction.
constexpr std::size_t kRecordsPerBatch = 100;
constexpr std::size_t kBytesPerBatch = std::size_t{512} << 10;

void await_listing(EtcdGateway& other, const Node& node, MemberId id) {
  const Instant deadline = BootClock::now() + kPatience;
  while (other.identities_of(node) != std::vector{id}) {
    if (BootClock::now() > deadline) throw EtcdFailure(other.member().name() + " lags behind");
    std::this_thread::sleep_for(kPollPeriod);
  }
}

}  // namespace

Membership::Membership(const Layout& layout, const Node& self, const Keys& keys)
    : own_(self, keys) {
  own_.set_patience(kPatience);
  for (const Node& other : layout.with_role(RoleKind::kStore)) {
    if (other != self) others_.emplace_back(other, keys).set_patience(kPatience);
  }
}

void Membership::enrol() {
  // Either will do, since no change commits without both.
  EtcdGateway& voter = others_.front();
  for (const MemberId dead : voter.identities_of(own_.member())) voter.remove(dead);
  learner_ = voter.add_learner(own_.member());
  // A new etcd asks any member who it is. One that lagged would name the dead voter.
  for (EtcdGateway& other : others_) await_listing(other, own_.member(), learner_);
}

bool Membership::found(const Presence& me, const StoreDisk& disk) {
  const Charter& charter = *me.charter;
  if (!own_.transact({.reads = {only(kOpenKey)}}).records.empty()) return true;
  if (charter.source != own_.member().index) return false;
  const Log log = disk.saved_log();
  if (log.position != me.saved) throw MachineFailure("the saved log has changed on the disk");
  fill(log, charter.generation);
  return true;
}

void Membership::fill(const Log& log, std::uint64_t generation) {
  Transaction batch{.absent = {kOpenKey}};
  std::size_t bytes = 0;
  for (const auto& [key, value] : log.records) {
    batch.puts[key] = value;
    bytes += value.size();
    if (batch.puts.size() < kRecordsPerBatch && bytes < kBytesPerBatch) continue;
    own_.transact(batch);
    batch.puts.clear();
    bytes = 0;
  }
  batch.puts[kOpenKey] = std::to_string(generation);
  own_.transact(batch);
}

bool Membership::seek_promotion() {
  const EtcdGateway::Status status = own_.status();
  if (status.id != learner_) throw EtcdFailure("etcd is not the learner that was added");
  if (!status.learner) return true;
  others_.front().promote(learner_);
  return is_voting();
}

bool Membership::is_voting() {
  const EtcdGateway::Status status = own_.status();
  return status.leader != 0 && !status.learner;
}

}  // namespace layercast::inline store
