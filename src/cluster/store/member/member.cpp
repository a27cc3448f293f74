#include "cluster/store/member/member.h"

#include <fmt/core.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "cluster/feed/time_witness.h"
#include "cluster/net/worker.h"
#include "cluster/store/etcd/access.h"
#include "cluster/store/etcd/process.h"
#include "cluster/store/member/leader_watch.h"
#include "cluster/store/member/ledger_service.h"
#include "cluster/store/member/peer_links.h"
#include "cluster/store/member/replica.h"
#include "cluster/store/member/upgrade.h"
#include "cluster/store/serial.h"
#include "os/programs.h"
#include "os/random_id.h"

namespace layercast::inline store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTick = 50ms;
constexpr Duration kHealthCheckPeriod = 2s;

// For each member that starts its etcd before this one. Starting out of turn costs as much.
constexpr Duration kLongestTurn = 1s;

// How long etcd may fail to serve, with all members in touch, before it is replaced. It doubles
// each time, so that a slow machine gets there in the end.
constexpr Duration kFirstTolerance = 10s;

// How long a member lends its ledger with no headway, before it tries its own disk again.
constexpr Duration kLendersPatience = 5s;

constexpr Duration kPauseAfterFailedStart = 500ms;
constexpr int kFailedStartsToReport = 3;
// After each failed start from then on, it yields its name for long enough that a replacement can
// tell the registries, and be dialled. Only then does it try again, which takes the name.
constexpr Duration kTimeToBeReplaced = 3s;

// A stranded etcd that leaves so many requests unanswered is given up without a copy.
constexpr int kMostFailedRescues = 3;

constexpr const char* kStandsAside = "the other members hear another process of its name";

class Member : public Role {
 public:
  explicit Member(const NodeContext& context) : context_(context) { begin_incarnation(); }

  ~Member() override {
    etcd_.reset();
    worker_.reset();
    try {
      remove_all(EtcdProcess::files_in(context_.data_directory));
    } catch (const std::exception& error) {
      spdlog::warn("leaving etcd's files for the next start: {}", error.what());
    }
  }

  RoleStatus status() const override {
    if (context_.network.is_aside()) return {.trouble = kStandsAside};
    const bool waits = !serving_ && obstacle_.empty();
    const KnownRun& run = time_witness_.run();
    const std::optional<RunOnAir> on_air = run.on_air(BootClock::now());
    return {.run = on_air ? run.id() : 0,
            .ready = takes_requests_,
            .obstacle = obstacle_,
            .trouble = waits ? "it waits for the other members" : obstacle_,
            .is_deaf = waits,
            .run_on_air = on_air,
            .finished_run = run.clock() && !on_air ? run.id() : 0};
  }

 private:
  void begin_incarnation() {
    etcd_.reset();
    set_serving(false);
    unwell_for_ = {};
    stranded_ = lends_ = false;
    failed_rescues_ = 0;
    due_ = BootClock::now() + (failed_starts_ > 0 ? kPauseAfterFailedStart : Duration{});
    me_ = {.incarnation = random_id()};
    busy_ = true;
    open_ledger();
    peers_.announce(me_);
  }

  // With a ledger, or rescued records in memory, a failing disk is tried again instead of ending
  // the process.
  void open_ledger() {
    struct Result {
      std::uint64_t generation = 0;
      std::string disk_failure;
    };
    const auto result = std::make_shared<Result>();
    const auto open = [this, result, is_awaited = both_others_are(Phase::kWaiting)] {
      try {
        result->generation = renew_replica();
      } catch (const MachineFailure& failure) {
        if (unwritten_.empty() && !exists(ledger_file_)) throw;
        result->disk_failure = failure.what();
        if (is_awaited) result->generation = copy_ledger();
      }
    };
    worker_->submit(open, [this, result] {
      const bool disk_fails = !result->disk_failure.empty();
      const bool yields =
          (disk_fails || BootClock::now() < yields_until_) && both_others_are(Phase::kVoting);
      context_.network.yield_name(yields);
      peers_.yield_name(yields);
      if (disk_fails) note_obstacle(result->disk_failure);
      lends_ = disk_fails && result->generation > 0;
      if (!lends_ && (disk_fails || yields)) {
        reopening_ = context_.loop.after(kPauseAfterFailedStart, [this] { open_ledger(); });
        return;
      }
      busy_ = false;
      me_.phase = Phase::kWaiting;
      me_.ledger_generation = result->generation;
      me_.next_generation = serial_after(result->generation);
      step();
    });
  }

  // On the worker. Returns the ledger's generation.
  std::uint64_t renew_replica() {
    if (replica_) unwritten_.merge(replica_->take_unwritten());
    replica_.reset();
    remove_all(EtcdProcess::files_in(context_.data_directory));
    replica_.emplace(context_.layout, context_.self, context_.keys, Ledger(ledger_file_));
    replica_->ledger().write(unwritten_);
    unwritten_.clear();
    import_old_records(context_, replica_->ledger());
    return replica_->ledger().latest_generation();
  }

  // The same for a ledger that can only be read. Returns 0 if not even that.
  std::uint64_t copy_ledger() {
    replica_.reset();
    if (has_old_records(context_.data_directory)) return 0;
    try {
      replica_.emplace(context_.layout, context_.self, context_.keys,
                       Ledger::copy_in_memory(ledger_file_));
    } catch (const Error& failure) {
      spdlog::debug("{}", failure.what());
      return 0;
    }
    replica_->ledger().write(unwritten_);
    return replica_->ledger().latest_generation();
  }

  bool both_others_are(Phase phase) const {
    return are_both_others(phase, peers_.members(), context_.self.index);
  }

  void note_obstacle(const std::string& failure) {
    if (std::exchange(obstacle_, failure) != failure) spdlog::error("{}", failure);
  }

  // Runs `request` on the worker, and `then` with its result if this incarnation still lasts. A
  // request that etcd or the disk fails makes no headway.
  void submit(std::function<Headway()> request, std::function<void(Headway)> then) {
    struct Result {
      Headway headway = Headway::kNone;
      std::string disk_failure;
    };
    const auto result = std::make_shared<Result>();
    worker_->submit(
        [result, request = std::move(request)] {
          try {
            result->headway = request();
          } catch (const EtcdFailure& failure) {
            spdlog::debug("{}", failure.what());
          } catch (const DamagedFile&) {
            throw;  // The next start sets it aside.
          } catch (const MachineFailure& failure) {
            result->disk_failure = failure.what();
          }
        },
        [this, result, then = std::move(then), incarnation = me_.incarnation] {
          if (incarnation != me_.incarnation) return;
          if (!result->disk_failure.empty()) note_obstacle(result->disk_failure);
          then(result->headway);
        });
  }

  // The same, and until then the member takes no other step.
  void ask(std::function<Headway()> request, std::function<void(Headway)> then) {
    busy_ = true;
    submit(std::move(request), [this, then = std::move(then)](Headway headway) {
      busy_ = false;
      if (headway == Headway::kNone) due_ = BootClock::now() + kTick / 2;
      then(headway);
      peers_.announce(me_);
      step();
    });
  }

  void sync(const Digests& records, const LedgerService::Reply& reply) {
    if (records.empty()) return reply(status().ready && obstacle_.empty());  // See LedgerWatch.
    if (lends_) return reply(false);
    if (me_.phase < Phase::kFilling && me_.phase != Phase::kBootstrapping) return reply(false);
    submit([this, records] { return replica_->sync(records) ? Headway::kSome : Headway::kNone; },
           [reply](Headway headway) { reply(headway != Headway::kNone); });
  }

  void tick() {
    if (etcd_) etcd_->set_frozen(context_.network.is_cut());
    if (!me_.has_started && (etcd_ ? etcd_->has_started() : lends_)) {
      me_.has_started = true;
      peers_.announce(me_);
    }
    // Counted in ticks, so that a pause of this process is not held against etcd.
    const bool unwell = lends_ || (etcd_ && !serving_ && hears_all(peers_.members()));
    unwell_for_ = unwell ? unwell_for_ + kTick : Duration{};
    step();
  }

  void start_over(const std::string& reason) {
    spdlog::warn("starting over: {}", reason);
    begin_incarnation();
  }

  void step() {
    if (const std::optional<std::string> reason = reason_to_start_over()) start_over(*reason);
    heed_namesakes();
    if (stranded_) due_ = std::min(due_, BootClock::now() + kTick / 2);
    if (busy_ || context_.network.is_cut() || BootClock::now() < due_) return;
    if (me_.phase == Phase::kWaiting) {
      seek_generation();
    } else if (lends_) {
      lend();
    } else if (!etcd_) {
      await_turn();
    } else if (stranded_) {
      rescue();
    } else {
      tend_etcd();
    }
    peers_.announce(me_);
  }

  // Whoever has a link to one that stands aside loses it, and so dials the other.
  void heed_namesakes() {
    const bool aside = stands_aside(peers_.members(), context_.self.index);
    if (aside == context_.network.is_aside()) return;
    context_.network.stand_aside(aside);
    if (aside) {
      spdlog::warn("standing aside: {}", kStandsAside);
    } else {
      spdlog::info("no longer standing aside");
    }
  }

  std::optional<std::string> reason_to_start_over() {
    if (lends_ && (unwell_for_ > kLendersPatience ||
                   (has_generation(me_) && is_stranded(peers_.members(), context_.self.index)))) {
      return "the others have not taken its ledger";
    }
    if (!etcd_) return std::nullopt;
    if (std::optional<std::string> ending = etcd_->ending()) {
      const bool failed_start = me_.phase != Phase::kVoting;
      if (failed_start && ++failed_starts_ >= kFailedStartsToReport) {
        obstacle_ = *ending;
        yields_until_ = BootClock::now() + kTimeToBeReplaced;
      }
      return ending;
    }
    stranded_ = stranded_ || is_stranded(peers_.members(), context_.self.index);
    if (stranded_ || unwell_for_ <= tolerance_) return std::nullopt;
    tolerance_ *= 2;
    return fmt::format("etcd has not served for {:.0f} s", to_seconds(unwell_for_));
  }

  void seek_generation() {
    if (context_.self.latest().address.empty() || context_.network.is_aside()) return;
    const Members& members = peers_.members();
    me_.config = config_to_sign(members);
    peers_.announce(me_);
    if (const auto agreed = config_to_bootstrap(members, context_.self.index)) {
      bootstrap(*agreed);
    } else if (const auto running = config_to_join(members, context_.self.index)) {
      lends_ ? start_over("the others do without its ledger") : join(*running);
    }
  }

  void start_etcd() {
    const std::string token = fmt::format("{:x}", fmt::join(me_.config->incarnations, "-"));
    etcd_.emplace(context_, member_flags(context_, token, me_.phase == Phase::kBootstrapping),
                  peers_.own_authorities());
  }

  void bootstrap(const ClusterConfig& config) {
    spdlog::info("bootstrapping generation {}", config.generation);
    bootstraps_.Increment();
    me_.phase = Phase::kBootstrapping;
    me_.config = config;
    // Every other time, since all three may be failing.
    lends_ = lends_ || (failed_starts_ >= kFailedStartsToReport && !lent_last_time_);
    lent_last_time_ = lends_;
    latest_start_ = BootClock::now() + kLongestTurn * context_.self.index;
    if (!lends_) await_turn();
  }

  void await_turn() {
    peers_.announce(me_);
    if (has_turn_to_start(peers_.members(), context_.self.index) ||
        BootClock::now() >= latest_start_) {
      start_etcd();
    }
  }

  void join(const ClusterConfig& config) {
    ask(
        [this] {
          replica_->enrol();
          return Headway::kSome;
        },
        [this, config](Headway headway) {
          if (headway == Headway::kNone) return;
          spdlog::info("joining generation {} as a learner", config.generation);
          joins_.Increment();
          me_.phase = Phase::kLearning;
          me_.config = config;
          start_etcd();
        });
  }

  void lend() {
    ask([this, config = *me_.config] { return replica_->lend(config); },
        [this](Headway headway) {
          if (headway != Headway::kNone) unwell_for_ = {};
          if (headway != Headway::kServing) return;
          due_ = BootClock::now() + kTick;
          if (both_others_are(Phase::kVoting)) start_over("the others have taken its ledger");
        });
  }

  void tend_etcd() {
    etcd_->bound_output();
    etcd_->tune_sockets();
    const auto filling = std::make_shared<bool>();
    const auto advance = [this, me = me_, filling] {
      const Headway headway = replica_->advance(me);
      *filling = replica_->serves_while_filling();
      return headway;
    };
    ask(advance, [this, filling](Headway headway) {
      if (*filling) me_.phase = Phase::kFilling;
      if (headway == Headway::kSome || *filling) unwell_for_ = {};
      if (headway != Headway::kSome || *filling)
        set_serving(headway == Headway::kServing, *filling);
    });
  }

  // Its etcd may hold the last copy of a record, so it is copied before it is ended. What a full
  // disk refuses waits in memory for the room that etcd's files leave.
  void rescue() {
    set_serving(false);
    struct Step {
      bool over = false;
      bool unanswered = false;
    };
    const auto last = std::make_shared<Step>();
    const auto copy = [this, last] {
      try {
        last->over = replica_->rescue();
      } catch (const EtcdFailure&) {
        last->unanswered = true;
      }
      return Headway::kSome;
    };
    ask(copy, [this, last](Headway /*headway*/) {
      if (last->unanswered && !context_.network.is_cut()) ++failed_rescues_;
      if (last->over || failed_rescues_ >= kMostFailedRescues) {
        start_over("the quorum is lost for good");
      }
    });
  }

  void set_serving(bool serving, bool while_filling = false) {
    serving_ = serving;
    takes_requests_ = serving || while_filling;
    serving_gauge_.Set(takes_requests_ ? 1 : 0);
    if (!serving) return;
    if (me_.phase != Phase::kVoting) spdlog::info("voting");
    me_.phase = Phase::kVoting;
    due_ = BootClock::now() + kHealthCheckPeriod;
    tolerance_ = kFirstTolerance;
    failed_starts_ = 0;
    obstacle_.clear();
  }

  const NodeContext context_;
  const Path ledger_file_ = context_.data_directory / "ledger.db";
  Counter& bootstraps_ = context_.metrics.counter("store_foundings_total",
                                                  "Generations that this member bootstrapped");
  Counter& joins_ =
      context_.metrics.counter("store_joins_total", "Times that this member joined as a learner");
  Gauge& serving_gauge_ =
      context_.metrics.gauge("store_serving", "Whether this member votes and has a leader");

  MemberState me_;
  std::optional<EtcdProcess> etcd_;
  bool serving_ = false;
  bool takes_requests_ = false;  // Also while older plans are still to be filled in.
  bool busy_ = false;
  Instant due_;
  Instant latest_start_;
  Duration unwell_for_{};
  Duration tolerance_ = kFirstTolerance;
  int failed_starts_ = 0;
  Instant yields_until_;
  bool stranded_ = false;
  bool lends_ = false;
  bool lent_last_time_ = false;
  int failed_rescues_ = 0;
  std::string obstacle_;

  std::optional<Replica> replica_;  // The worker's alone.
  Records unwritten_;               // So is this.
  std::optional<Worker> worker_{std::in_place, context_.loop};
  PeerLinks peers_{context_, [this] {
                     step();
                     leader_watch_.heed();
                   }};
  LeaderWatch leader_watch_{context_, peers_.members(), [this](std::uint64_t slow_term) {
                              me_.slow_term = slow_term;
                              peers_.announce(me_);
                            }};
  LedgerService ledger_service_{context_, std::bind_front(&Member::sync, this)};
  TimeWitness time_witness_{context_};
  Subscription reopening_;
  Subscription ticks_ = context_.loop.every(kTick, [this] { tick(); });
};

}  // namespace

std::unique_ptr<Role> start_store(const NodeContext& context) {
  refuse_ambiguous_keys(context.layout, context.keys);
  find_program("etcd");
  return std::make_unique<Member>(context);
}

}  // namespace layercast::inline store
