#include "cluster/tower/tower.h"

#include <algorithm>
#include <optional>

#include "cluster/collector/catalogue.h"
#include "cluster/collector/reporter.h"
#include "cluster/collector/roll_call.h"
#include "cluster/evidence/holdup_witness.h"
#include "cluster/evidence/send_log.h"
#include "cluster/feed/feed_server.h"
#include "cluster/feed/protocol/known_run.h"
#include "cluster/feed/time_links.h"
#include "cluster/feed/timing.h"
#include "cluster/store/ledger_watch.h"
#include "cluster/tower/plans/plan_supply.h"
#include "cluster/tower/run_watcher.h"
#include "cluster/tower/transmitter.h"

namespace layercast::inline tower {
namespace {

// store -> PlanSupply -> Transmitter -> FeedServer -> hosts
//                              -> SendLog -> Reporter -> collectors
class Tower : public Role {
 public:
  Tower(const NodeContext& context, const TowerOptions& options)
      : loop_(context.loop),
        network_(context.network),
        run_(context,
             {.run_began = [this] { begin_run(); }, .time_learnt = [this] { begin_sending(); }}),
        server_(context, run_, std::bind_front(&Reporter::mark_unsaved, &reporter_)),
        time_links_(context, run_),
        plans_(context, options, run_, [this] { wake(); }),
        transmitter_(context, run_, server_,
                     {.find_plan = [this](std::uint32_t segment) { return plans_.find(segment); },
                      .why_no_plan = std::bind_front(&PlanSupply::why_missing, &plans_),
                      .encoded = [this] { wake(); },
                      .sent = std::bind_front(&Tower::note_sent, this)}),
        reporter_(context),
        settings_(context),
        rolls_(context.network, context.layout, std::bind_front(&Tower::note_roll, this)),
        holdups_(context.network, context.layout, std::bind_front(&Tower::note_holdup, this)),
        watcher_(context, run_, time_links_),
        ledgers_(context.loop, context.network, context.layout) {
    server_.set_supply(Supply::kDirect);
    plans_.restore();
    restored_ = run_.id();
    watcher_.review(BootClock::now());
    wake();
  }

  RoleStatus status() const override {
    const Instant now = BootClock::now();
    const std::string obstacle = plans_.obstacle();
    RoleStatus status{.run = run_.id(),
                      .ready = plans_.stocked() && transmitter_.primed(),
                      .obstacle = obstacle.empty() ? transmitter_.obstacle() : obstacle,
                      .airing = transmitter_.airing(),
                      .serial = run_.in_doubt() ? 0 : run_.serial(),
                      .highest_serial = highest_serial_,
                      .on_air = run_.under_way(now) || is_finding_the_time(now),
                      .run_on_air = run_.on_air(now),
                      .stopped = run_.fixed() && run_.fixed()->settings.blank,
                      .awaits_seals = run_.awaits_seals(now)};
    if (run_.fixed() && !run_.clock() && time_links_.has_operator()) {
      status.run_to_come = run_at_segment(run_.fixed()->settings, 0);
    }
    if (now - watcher_.heard_at() >= kLinkTimeout) {
      status.trouble = "it does not hear the store";
    } else if (!ledgers_.reaches_a_majority()) {
      status.trouble = "it does not hear two members of the store";
    }
    status.is_deaf = !status.trouble.empty();
    return status;
  }

 private:
  bool is_finding_the_time(Instant now) const {
    return run_.fixed() && !run_.clock() && restored_ == run_.id() && now - started_ < kLead;
  }

  // A host that is away seals segments of it until it hears of the next.
  void record_end_of(const RunSettings& left) {
    const std::optional<SavedClock>& saved = time_links_.last_clock();
    if (!saved || saved->run != left.id) return;
    const Duration now = saved->clock.at_most(BootClock::now());
    const std::int64_t begun =
        now < Duration::zero() ? 0 : now / left.scenario.times().frame_length() + 1;
    if (now >= left.scenario.deadline_of(left.scenario.segments - 1)) return;
    reporter_.mark_run_ended(left.id, std::min<std::int64_t>(begun, left.scenario.segments));
  }

  // `stop` returns once it sees a blank run's.
  void note_serial() {
    if (run_.fixed() && run_.fixed()->settings.blank && !plans_.is_on_disk()) return;
    highest_serial_ = std::max(highest_serial_, run_.serial());
  }

  void begin_run() {
    if (const auto left = std::exchange(current_, run_.fixed())) record_end_of(left->settings);
    server_.begin_run();
    plans_.begin_run();
    note_serial();
    settings_.offer(run_.fixed()->settings);
    transmitter_.begin_run();
    send_log_.reset();
    holdup_log_.reset();
    wake();
  }

  void begin_sending() {
    const FeedSchedule& schedule = run_.fixed()->schedule;
    const std::uint32_t first = schedule.segment_of(run_.oldest_useful(BootClock::now()));
    send_log_.emplace(schedule, BootClock::now(), first);
    holdup_log_.emplace(run_.fixed()->settings.scenario);
    reporter_.begin(run_.id(), first);
    report_sent(BootClock::now());
    wake();
  }

  void note_sent(Range slots, Instant now) {
    if (network_.is_cut()) return;
    send_log_->sent(slots, run_.clock()->at_most(now), now);
    const std::uint32_t segment = run_.fixed()->schedule.segment_of(slots.begin);
    if (!send_log_->knows_plan_of(segment))
      send_log_->note_plan(segment, digest(*plans_.find(segment)));
    reporter_.owe_before(segment + 1);
  }

  void report_sent(Instant now) {
    if (now >= next_count_) {
      next_count_ = now + kBeat;
      reporter_.note_settled(transmitter_.slots_settled());
    }
    if (!send_log_->is_done()) reporter_.ask();
    send_log_->note_contact(watcher_.heard_at(), reporter_.answered_at(), now);
    send_log_->note_children(server_.take_children(), now);
    while (auto record = send_log_->take_record(transmitter_.next_slot()))
      reporter_.report(std::move(*record));
    if (send_log_->is_done() && run_.clock()) report_last_roll(now);
  }

  void note_roll(std::uint32_t collector, const RangeSet& heard, bool follows) {
    if (send_log_) send_log_->note_roll(collector, heard, follows, BootClock::now());
  }

  bool note_holdup(Holdup holdup) {
    if (!holdup_log_ || !run_.clock()) return false;
    const Duration now = run_.clock()->at_least(BootClock::now());
    holdup.from += now;
    holdup.to += now;
    if (const auto admitted = holdup_log_->admit(holdup)) reporter_.mark_holdup(*admitted);
    return true;
  }

  void report_last_roll(Instant now) {
    const RunSettings& settings = run_.fixed()->settings;
    const Duration end = settings.scenario.deadline_of(settings.scenario.segments - 1);
    const auto roll = send_log_->take_last_roll(run_.clock()->at_least(now) - end, now);
    if (roll && roll->collectors != 0 &&
        !RangeSet({0, settings.hosts}).without(roll->heard).empty()) {
      reporter_.mark_last_roll(*roll);
    }
  }

  void wake() { step_after(Duration::zero()); }

  void step_after(Duration delay) {
    timer_ = loop_.after(delay, [this] { step(); });
  }

  void step() {
    const Duration round_trip = ledgers_.round_trip();
    watcher_.set_round_trip(round_trip);
    plans_.set_round_trip(round_trip);
    watcher_.review(BootClock::now());
    run_.hold_over(BootClock::now());
    const std::optional<Duration> next_bundle = transmitter_.advance();
    plans_.advance();
    note_serial();
    const Instant now = BootClock::now();
    time_links_.tend(now);
    server_.beat(now);
    if (send_log_) report_sent(now);
    step_after(std::min(kBeat, next_bundle.value_or(Duration::max())));
  }

  Loop& loop_;
  const Network& network_;
  const Instant started_ = BootClock::now();
  RunId restored_ = 0;  // The run that its disk had.
  std::uint64_t highest_serial_ = 0;
  Instant next_count_;
  std::shared_ptr<const FixedRun> current_;  // As of the last begin_run().
  KnownRun run_;
  FeedServer server_;
  TimeLinks time_links_;
  PlanSupply plans_;
  Transmitter transmitter_;
  std::optional<SendLog> send_log_;      // Once the time is known.
  std::optional<HoldupLog> holdup_log_;  // The same.
  Reporter reporter_;
  CatalogueLinks settings_;
  RollLinks rolls_;
  HoldupWitness holdups_;
  RunWatcher watcher_;
  LedgerWatch ledgers_;
  Subscription timer_;
};

}  // namespace

std::unique_ptr<Role> start_tower(const NodeContext& context, const TowerOptions& options) {
  return std::make_unique<Tower>(context, options);
}

}  // namespace layercast::inline tower
