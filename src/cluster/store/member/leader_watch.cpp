#include "cluster/store/member/leader_watch.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <numeric>

#include "os/random_id.h"

namespace layercast::inline store {
namespace {

using namespace std::chrono_literals;

// The pause between reads is random, so that they cannot fall in step with a leader's stalls.
constexpr Duration kLongestPause = 300ms;
constexpr Duration kLeastReadPatience = 450ms;
constexpr Duration kPatience = 1s;
// The requests that time the way to the other follower. On a lossy network most are lucky, and one
// that is held up shows that the leader may not be at fault.
constexpr int kProbes = 16;

}  // namespace

std::optional<std::uint32_t> seconder(const Members& members, std::uint32_t self) {
  const MemberState& me = *members[self];
  if (me.slow_term == 0) return std::nullopt;
  for (std::uint32_t index = self + 1; index < kStores; ++index) {
    const std::optional<MemberState>& other = members[index];
    if (other && other->config == me.config && other->slow_term == me.slow_term) return index;
  }
  return std::nullopt;
}

LeaderWatch::LeaderWatch(const NodeContext& context, const Members& members,
                         std::function<void(std::uint64_t)> found)
    : context_(context),
      members_(members),
      found_(std::move(found)),
      elections_(context.metrics.counter("store_elections_called_total",
                                         "Times that this member stood against a slow leader")),
      own_(context.self, context.keys),
      reader_(context.loop),
      own_peer_port_(context.self, context.keys, Port::kEtcdPeer),
      caller_(context.loop) {
  own_peer_port_.set_patience(kPatience);
  for (const Node& member : context.layout.with_role(RoleKind::kStore)) {
    etcds_.emplace_back(member, context.keys).set_patience(kPatience);
  }
  look_later();
}

void LeaderWatch::look_later() {
  timer_ = context_.loop.after(Duration(random_id() % kLongestPause.count()), [this] { look(); });
}

void LeaderWatch::look() {
  const std::optional<MemberState>& me = members_[context_.self.index];
  if (!me || me->phase != Phase::kVoting || context_.network.is_cut()) return look_later();
  const auto reads = std::make_shared<Reads>(reads_);
  reader_.submit([this, reads] { time_a_read(*reads); },
                 [this, reads, &me, incarnation = me->incarnation] {
                   look_later();
                   if (me->incarnation != incarnation) return;
                   reads_ = *reads;
                   found_(is_held_up(reads_.mean(), {}) ? reads_.status.term : 0);
                   heed();
                 });
}

void LeaderWatch::heed() {
  const std::optional<std::uint32_t> second = seconder(members_, context_.self.index);
  if (!second || context_.network.is_cut() || std::exchange(calling_, true)) return;
  caller_.submit([this, second, reads = reads_] { call_election(*second, reads); },
                 [this] { calling_ = false; });
}

Duration LeaderWatch::Reads::mean() const {
  return std::reduce(times.begin(), times.end()) / std::ssize(times);
}

void LeaderWatch::time_a_read(Reads& reads) {
  // Long enough for one read that gets no answer to settle the matter.
  own_.set_patience(kLeastReadPatience + reads.mean());
  try {
    const EtcdGateway::Status status = own_.status();
    if (status != reads.status) {
      reads = {status};
      if (status.leader == status.id) spdlog::info("leads etcd in term {}", status.term);
    }
    if (status.leader == 0 || status.leader == status.id) return;
  } catch (const EtcdFailure&) {
    reads = {};
    return;
  }
  const Instant start = BootClock::now();
  try {
    own_.count(only(kOpenKey));
  } catch (const EtcdFailure& failure) {
    spdlog::debug("{}", failure.what());
  }
  std::shift_left(reads.times.begin(), reads.times.end(), 1);
  reads.times.back() = BootClock::now() - start;
}

void LeaderWatch::call_election(std::uint32_t seconder, const Reads& reads) {
  try {
    const Instant start = BootClock::now();
    Duration quickest = Duration::max();
    for (int probe = 0; probe < kProbes; ++probe) {
      const Instant asked = BootClock::now();
      if (etcds_[seconder].status().term != reads.status.term) return;
      const Duration took = BootClock::now() - asked;
      quickest = std::min(quickest, took);
      if (is_held_up(took, quickest)) return;
      if (!is_held_up(reads.mean(), (BootClock::now() - start) / kProbes)) return;
    }
    own_peer_port_.campaign(reads.status);
    spdlog::warn("calling an election: reads wait {:.2f} s for etcd's leader",
                 to_seconds(reads.mean()));
    elections_.Increment();
  } catch (const EtcdFailure& failure) {
    spdlog::debug("{}", failure.what());
  }
}

}  // namespace layercast::inline store
