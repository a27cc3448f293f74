// The store as towers and the operator use it. etcd decides what a key holds, and that counts once
// two members have synced it to their ledgers.
//
// Calls block, so keep them off a loop's thread. Each request tries the members in turn for up to
// `limit`, and throws StoreUnreachable after that, when a write may or may not have happened.
// Settings take a request for each piece. One thread at a time may use an object.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/layout/layout.h"
#include "cluster/store/etcd/gateway.h"
#include "cluster/store/keys.h"
#include "cluster/store/ledger_quorum.h"
#include "cluster/store/whole_runs.h"
#include "core/base/error.h"
#include "core/base/ranges.h"
#include "core/coding/plan.h"
#include "core/scenario/run_settings.h"
#include "os/clock.h"

namespace layercast::inline store {

struct StoreUnreachable : MachineFailure {
  using MachineFailure::MachineFailure;
};

// Another run was stored first.
struct RunOvertaken : MachineFailure {
  RunOvertaken() : MachineFailure("another run has begun meanwhile") {}
};

struct KeptRun {
  RunId id = 0;
  std::uint64_t serial = 0;
  std::uint32_t pieces = 0;  // Of its settings.
  std::uint64_t plans = 0;
  std::uint64_t copied_plans = 0;  // The most that an operator has had on disk.
  // A directory has had all its plans, and all that two collectors held, after it left the air.
  bool plans_saved = false;
  // A directory has had all that the cluster held of it, after it left the air.
  bool collected = false;
  // Set once a directory has had it whole: how many later runs have been whole since.
  std::optional<std::size_t> whole_since;
  bool blank = false;  // As in RunSettings.
  bool plans_dropped = false;
  bool of_another_release = false;

  bool operator==(const KeptRun&) const = default;
};

// How the store stands to the run that a tower holds.
struct RunNews {
  std::optional<RunSettings> newer;  // The latest run, if its serial is higher.
  std::optional<RunId> latest;       // Unless its serial is lower. A lost run may have the same.
  // The serial of the last run that was begun in this generation, or 0. Every run that the store
  // lacks is older than that one.
  std::uint64_t begun = 0;
};

struct PlanPage {
  // The segments that have a key. One that the ledgers left undecided has no plan.
  RangeSet segments;
  std::vector<Plan> plans;
  // What the ledgers held of the undecided ones. At most one for each can have been on air.
  std::vector<Plan> rivals;
};

// What the store holds for a segment.
struct SettledPlan {
  std::optional<Plan> plan;
  std::string damage;  // Why there is none.
};

// The bytes that a plan takes in the store.
std::size_t stored_size(const Plan& plan);

class StoreClient {
 public:
  // A tower gives its `own_network`. While that is cut, so is this client. It reaches etcd through
  // the members, which pass on only commits, and reads that may be stale: see member/relay.h.
  StoreClient(const Layout& layout, const Keys& keys, const Network* own_network = nullptr);

  // Makes this the cluster's run, in place of any earlier one. Returns it with its serial, which
  // is higher than any before it, but not by a fixed step. Earlier runs get no more plans.
  // It is also above `known_serial`, of a run that the store may have lost.
  // Given what last_serial() said, it throws RunOvertaken if a run has been stored since. Of those
  // that race with the same `last`, one alone is stored.
  RunSettings begin_run(RunSettings settings, Duration limit, std::uint64_t known_serial = 0,
                        std::optional<std::uint64_t> last = {});
  // That of the latest stored run, or 0. Never stale.
  std::uint64_t last_serial(Duration limit);

  RunNews news_for(std::uint64_t known_serial, Duration limit);
  // The cluster's run, if its serial is above `known_serial`.
  std::optional<RunSettings> newer_run(std::uint64_t known_serial, Duration limit) {
    return news_for(known_serial, limit).newer;
  }

  // Oldest first, and never stale.
  std::vector<KeptRun> runs(Duration limit);
  // Never stale. A run that is not listed may have some: towers give them back to a restored store.
  // Each segment that is still being filled in counts as one.
  std::uint64_t count_plans(RunId run, Duration limit);
  // Nothing if the run has been erased, or lacks a piece.
  std::optional<RunSettings> settings_of(const KeptRun& run, Duration limit);
  // A directory has `run.plans` of its plans.
  void note_copied(const KeptRun& run, Duration limit);
  // These two hold only for as long as the run has no more than `run.plans`.
  void note_plans_saved(const KeptRun& run, Duration limit);
  void note_collected(const KeptRun& run, Duration limit);
  // Puts the run at the end of whole_runs(), unless it is there already. That does not make it
  // collected, since plans may yet come back from a disk.
  void note_whole(RunId run, Duration limit);
  // Every run that a directory has had whole, deleted or not, in that order. Never stale.
  std::vector<WholeRun> whole_runs(Duration limit);
  // Call it only while nothing is on air: etcd 3.4 can crash in the compaction that follows.
  void erase(std::span<const Deletion> deletions, Duration limit);
  // All that were ever made, by serial. Never stale, and two ledgers hold each.
  std::vector<Deletion> deletions(Duration limit);

  // Stores the proposal unless its segment has a plan, and returns the plan. Throws
  // StoreUnreachable too if a run with a higher serial has begun, and DamagedFile if the ledgers
  // left the plan undecided.
  Plan commit(std::uint64_t serial, const Plan& proposal, Duration limit);
  // The same for up to PageSize::kMostRecords segments, in one transaction. If any has a plan, it
  // stores nothing and returns those alone.
  std::map<std::uint32_t, SettledPlan> commit_together(std::uint64_t serial,
                                                       std::span<const Plan> proposals,
                                                       Duration limit);

  // A page of the stored plans of these segments: the first ones, in order, and none only if there
  // are none. The newest may be left out.
  PlanPage plans(RunId run, Range segments, Duration limit);

  // That of the last answer, or 0. Only a new one can lack a record that was confirmed.
  std::uint64_t generation() const { return generation_; }

  // Any thread may call this. From then on, every request throws instead of trying again.
  void cancel() { cancelled_ = true; }
  // Any thread may call this too. A request then gets the time that such a distance to the members
  // takes, however short its `limit`. By itself a client cannot tell a distant member from a hung
  // one.
  void set_round_trip(Duration round_trip) { round_trip_.store(round_trip); }

 private:
  // For a request that needs no plans.
  static KeyRange no_marks() { return only(unfilled_keys().begin); }

  // One attempt, on the current member. Throws EtcdFailure.
  EtcdGateway::Answer ask(const Transaction& transaction, Duration patience);
  // Tries until a member of an open generation answers, and none of `marks` is left there.
  EtcdGateway::Answer transact(Transaction transaction, Instant deadline,
                               const KeyRange& marks = no_marks());
  // The same, until two ledgers hold all that it wrote and read, which it returns.
  Records transact_durably(const Transaction& transaction, Duration limit,
                           const KeyRange& marks = no_marks());

  // The same for a whole range, page by page, and never stale.
  Records read_durably(KeyRange range, Duration limit);
  std::vector<WholeRun> whole_runs(std::span<const KeptRun> runs, std::span<const Deletion> deleted,
                                   Duration limit);
  void note(const KeptRun& run, std::string_view kind, Duration limit);

  // What the keys hold, after creating them all unless any exists or a later run has begun.
  Records create(std::uint64_t serial, Records records, Duration limit,
                 const KeyRange& marks = no_marks());
  // Also of starts that failed, and of runs that were erased.
  std::uint64_t highest_serial(Duration limit);
  // Unless a run above `last` is stored.
  bool publish(const RunSettings& settings, std::uint64_t last, Duration limit);

  // Turns to the next member if this one holds up write after write.
  void note_write(Duration took, Duration sending);
  Duration time_to_travel() const;  // For one request.
  void next_member();
  void throw_if_cut() const;

  const Network* own_network_;
  std::vector<EtcdGateway> members_;
  LedgerQuorum ledgers_;
  std::size_t current_ = 0;
  // For one attempt. It outlasts a call, or short calls could never wait for a slow store.
  Duration patience_;
  std::optional<Duration> quickest_write_;  // On any member.
  bool held_up_ = false;                    // The last write on the current one was.
  bool untried_ = false;  // The current member has not answered since it took over.
  PageSize page_size_;
  std::uint64_t generation_ = 0;
  std::atomic<bool> cancelled_ = false;
  std::atomic<Duration> round_trip_{Duration::zero()};
};

}  // namespace layercast::inline store
