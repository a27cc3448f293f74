#include "cluster/host/host.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <exception>
#include <list>
#include <optional>
#include <system_error>
#include <utility>

#include "cluster/collector/messages.h"
#include "cluster/collector/reporter.h"
#include "cluster/collector/roll_call.h"
#include "cluster/evidence/feed_failures.h"
#include "cluster/evidence/link_log.h"
#include "cluster/feed/host_feed.h"
#include "cluster/feed/protocol/known_run.h"
#include "cluster/feed/timing.h"
#include "cluster/host/farewell.h"
#include "cluster/host/guest_desk.h"
#include "cluster/host/host_run.h"
#include "cluster/host/sealing.h"
#include "cluster/host/speed/speed_probe.h"
#include "core/base/error.h"
#include "os/fatal_signals.h"
#include "os/machine.h"
#include "results/evidence/lost_hosts.h"

namespace layercast::inline host {
namespace {

constexpr Duration kMemoryLookPeriod = std::chrono::milliseconds(900);
constexpr Duration kSetUpRetry = std::chrono::milliseconds(500);
// Older ones are lost to an operator that has not heard this host meanwhile.
constexpr std::size_t kStandstillsTold = 64;

// The kernel's words for a refusal do not say which limit was met.
std::string with_limit(const std::string& refusal) {
  constexpr std::array<std::pair<int, const char*>, 4> kLimits{{
      {EAGAIN, "the limit on processes (ulimit -u, kernel.pid_max or the cgroup's pids.max)"},
      {EMFILE, "the limit on open files (ulimit -n)"},
      {ENFILE, "the machine's limit on open files (fs.file-max)"},
      {ENOMEM, "the limit on memory (ulimit -v or the cgroup's)"},
  }};
  for (const auto& [number, limit] : kLimits) {
    if (refusal.ends_with(std::generic_category().message(number))) {
      return refusal + "; raise " + limit + ", or use fewer hosts or receivers";
    }
  }
  return refusal;
}

class Host final : public Role {
 public:
  Host(const NodeContext& context, const ProcessStart& start)
      : context_(context),
        start_(start),
        watch_({.heard = [this] { return heard(); }, .ask_collectors = [this] { ask(); }},
               start.at),
        collectors_wait_(context.network.put_off(kGiveService)),
        reporter_(context),
        crash_([this] { reporter_.note_failure(); }),
        feed_(context, {.run_began = [this](const RunSettings& settings) { set_up(settings); },
                        .bundle_arrived =
                            [this](Bundle bundle) {
                              if (run_) run_->bundle_arrived(std::move(bundle));
                            },
                        .child_unsaved = std::bind_front(&Reporter::mark_unsaved, &reporter_),
                        .first_played = std::bind_front(&Host::first_played, this)}),
        looks_(context.loop.every(kLookPeriod, [this] { look(); })) {
    for (const PauseWatch::Pause& pause : start.pauses) watch_.weigh_pause(pause);
    feed_.note_own_disk(reporter_.serial_on_disk());
    // It may never learn the run time, and so how much of that was on air.
    if (start.failed_for + start.failed_before_reboot >= kLead / 2) reporter_.mark();
  }

  ~Host() override {
    if (std::uncaught_exceptions() > 0) reporter_.note_failure();
  }

  RoleStatus status() const override {
    std::string obstacle = run_ ? run_->obstacle() : set_up_failure_;
    if (obstacle.empty()) obstacle = reporter_.trouble();
    const bool ready = obstacle.empty() && feed_.ready() && (!run_ || run_->is_ready());
    const bool is_deaf = !feed_.is_supplied() && reporter_.trouble().empty();
    return {.run = run_id_,
            .ready = ready,
            .obstacle = with_limit(obstacle),
            .standstills = standstills_,
            .most_receivers = run_ ? run_->most_to_restart() : 0,
            .trouble = is_deaf ? "it has no way to a tower" : reporter_.trouble(),
            .is_deaf = is_deaf,
            .run_on_air = on_air()};
  }

  void leave() override {
    is_leaving_ = true;
    collectors_wait_.reset();
    retry_.reset();
    if (!run_ || !run_->has_begun() || run_->is_over()) return say_goodbye();
    tend_the_desk();
    farewell_.emplace(context_.loop, *run_, reporter_, [this] {
      watch_the_feed();
      say_goodbye();
    });
  }

  // A farewell has waited for a second collector already. Links that outlast a goodbye void it.
  bool has_left() const override {
    return !run_ && (reporter_.has_delivered_all() || (farewell_ && reporter_.has_handed_on_all()));
  }

 private:
  // Its phones decode until after the last block.
  std::optional<RunOnAir> on_air() const {
    if (std::optional<RunOnAir> aired = feed_.on_air()) return aired;
    if (!run_ || !run_->has_begun() || run_->is_over()) return std::nullopt;
    return run_at_segment(run_->settings(), run_->first_unsealed());
  }

  // In this boot.
  Instant first_try() const {
    return start_.failed_for > Duration::zero() ? start_.failed_from : start_.at;
  }

  // No run's end can then be shown to have come before them.
  bool has_undated_failures() const { return start_.failed_before_reboot >= kLead / 2; }

  void say_goodbye() {
    looks_.reset();
    if (run_ && run_->has_begun()) reporter_.say_goodbye();
    close_the_desk();
    run_.reset();
  }

  void set_up(const RunSettings& settings) {
    if (is_leaving_) {  // The feed tells nothing more of the run that it is leaving.
      farewell_.reset();
      return say_goodbye();
    }
    if (settings.id != run_id_) remember_unconfirmed(settings);
    if (settings.id != run_id_ && run_ && run_->has_begun() && !run_->is_over()) {
      reporter_.mark_run_ended(run_id_, run_->first_unsealed());
    }
    if (settings.id != run_id_ && was_long_away()) reporter_.retire_enrolment();
    if (reporter_.unfinished_run().value_or(settings.id) != settings.id) mark_a_slow_start();
    close_the_desk();
    run_.reset();
    feed_failures_.reset();
    retry_.reset();
    if (std::exchange(run_id_, settings.id) != settings.id) {
      hopeful_at_ = enrolled_at_ = BootClock::now();
      standstills_.clear();
    }
    const std::string earlier_failure = std::exchange(set_up_failure_, {});
    const std::uint32_t host = context_.self.index;
    const Scenario& scenario = settings.scenario;
    only_relays_ =
        settings.blank || (!settings.stand_ins && settings.assignment().seats(host) == 0);
    // A parent with an older run was no guide to this one.
    if (reporter_.is_astray()) watch_.log().note_wait(BootClock::now());
    reporter_.enrol(run_id_, only_relays_ ? 0 : scenario.segments, leeway_in(scenario),
                    settings.serial);
    if (feed_.predates_start()) reporter_.confirm_enrolment();
    if (only_relays_) return watch_.rest();
    try {
      run_.emplace(context_.loop, context_.metrics, settings, host, watch_, handlers(scenario),
                   hosts_here(settings));
      // Those before a reboot are put as late as they can have been.
      run_->note_failed_starts(first_try() - start_.failed_before_reboot,
                               start_.failed_for + start_.failed_before_reboot);
    } catch (const MachineFailure& error) {
      set_up_failure_ = error.what();
      if (set_up_failure_ != earlier_failure) spdlog::error("{}", with_limit(set_up_failure_));
      retry_ =
          context_.loop.after(kSetUpRetry, [this, settings] { set_up(RunSettings(settings)); });
    }
  }

  std::uint32_t first_played(const Scenario& scenario, const RunClock& clock) {
    const Instant now = BootClock::now();
    const Duration started = clock.at_least(now) - (now - watch_.log().started());
    return first_answered(scenario, FeedSchedule(scenario), started, clock.at_least(now));
  }

  std::uint32_t hosts_here(const RunSettings& settings) const {
    const std::uint32_t host = context_.self.index;
    const std::uint32_t hosts = host < settings.sharing.size() ? settings.sharing[host] : 1;
    if (hosts > 1) spdlog::info("{} hosts take turns on these cores", hosts);
    return hosts;
  }

  // Otherwise a run whose time it never learnt did not go on air, or its feed had failed.
  bool was_long_away() {
    return run_ && !run_->has_begun() &&
           BootClock::now() - enrolled_at_ - watch_.log().time_here_since(enrolled_at_) >= kLead;
  }

  void remember_unconfirmed(const RunSettings& next) {
    if (run_ && run_->timeliness().is_waiting()) {
      earlier_runs_.emplace_back(run_id_, run_->timeliness());
    } else if (const auto last = reporter_.unfinished_run(); last && *last != next.id) {
      earlier_runs_.emplace_back(*last, Timeliness(next.scenario))
          .second.expect_predecessor(watch_.log().started());
    }
    if (earlier_runs_.size() > kEarlierRunsKept) earlier_runs_.pop_front();
  }

  void confirm_earlier_runs() {
    for (auto& [run, timeliness] : earlier_runs_) {
      for (const ClockReading& reading : timeliness.review(feed_.readings_for(run))) {
        reporter_.mark_reading(run, reading);
      }
    }
    earlier_runs_.remove_if([](const auto& entry) { return !entry.second.is_waiting(); });
  }

  SignsOfLife heard() const {
    const HostFeed::Heard& feed = feed_.heard();
    return {.back_end = feed.news,
            .relay = feed.anybody,
            .guide = feed_.clock() ? BootClock::now() : feed.guide,
            .connected_back_end = feed_.connected_at(RoleKind::kTower),
            .connected_relay = feed_.connected_at(RoleKind::kHost),
            .collector = reporter_.answered_at(),
            .connected_collector = reporter_.connected_at()};
  }

  // It has a tower, and no run is on air.
  bool is_waiting() const { return feed_.is_supplied() && !feed_.clock(); }

  void ask() {
    if (!is_waiting()) reporter_.ask();
  }

  void look() {
    if ((run_ && run_->is_ready()) || BootClock::now() > start_.at + kTimeToResume) {
      collectors_wait_.reset();
    }
    reporter_.listen();
    confirm_earlier_runs();
    if (feed_.clock() && origin(BootClock::now()) < first_try() && !has_undated_failures()) {
      reporter_.close_run_despite_mark();
    }
    if (feed_.predates_start()) reporter_.confirm_enrolment();
    if (!run_) {
      watch_.look();
      watch_.sleep_for(kLookPeriod);
    }
    if (run_ && run_->has_begun()) {
      children_.note(feed_.take_children(), BootClock::now());
      feed_.set_progress({reporter_.next_segment(run_id_), reporter_.unsaved_segments()});
      reporter_.note_origin(origin(BootClock::now()));
      watch_the_feed();
      watch_the_memory();
      tend_the_desk();
      if (const auto behind = feed_.leaps().behind_with_a_peer()) run_->take_back(*behind);
    } else if (!only_relays_) {
      leave_a_trace();
    }
    tend_the_roll();
  }

  // It has heard other nodes for some time, and none has brought it a run that is on air.
  bool is_searching() const {
    return !only_relays_ && !(run_ && run_->has_begun()) &&
           heard().anybody() > hopeful_at_ + kLead / 2;
  }

  // It has no batch to name them in. After the run, the towers' last roll still needs them.
  bool names_its_children() const {
    if (only_relays_) return true;
    if (!run_ || !run_->is_over() || !feed_.clock()) return false;
    const Instant now = BootClock::now();
    const Scenario& scenario = run_->settings().scenario;
    const Instant end = origin(now) + scenario.deadline_of(scenario.segments - 1);
    return end < now && now < end + kLastRoll + kLead &&
           !children_.between(now - kLead, now).empty();
  }

  void tend_the_roll() {
    if (!names_its_children() && !is_searching()) {
      namings_.reset();
      roll_.reset();
    } else if (!roll_) {
      roll_.emplace(context_.network, context_.layout);
      namings_ = context_.loop.every(kSilence, [this] {
        if (names_its_children()) {
          RangeSet named = feed_.take_children();
          named.add(Range::only(as_relaying(context_.self.index)));
          roll_->name(named);
        }
        if (is_searching()) roll_->name(RangeSet(Range::only(as_searching(context_.self.index))));
      });
    }
  }

  // Without one, a successor would call this process's whole life `down`.
  void leave_a_trace() {
    const Instant now = BootClock::now();
    if (is_waiting()) {
      if (now - hopeful_at_ > kSilence) hopeful_since_ = now;
      hopeful_at_ = now;
    }
    if (now < watch_.log().started() + kLead / 2) return;
    // Later word of the end does not show that this process missed nothing: only a clock can.
    if (now < watch_.log().started() + kLead) reporter_.close_run_if_over();
    if (is_searching() && !feed_.is_disk_behind()) reporter_.mark();
  }

  // A later run does not show that the predecessor's was over while this process was held up.
  void mark_a_slow_start() {
    watch_.look();
    if (watch_.log().longest_holdup(start_.at, BootClock::now()) >= kLead) reporter_.mark();
  }

  // The run may be all but over, so the operator is told at once.
  void note_standstill(Interval pause) {
    if (standstills_.size() == kStandstillsTold) standstills_.erase(standstills_.begin());
    standstills_.push_back({pause.from, pause.to});
    tell_status();
  }

  // A host with a way to a tower hears of the start before any slot is due. If it still seemed to
  // wait at air time, its machine may have stood still with its clock, or its link was that slow.
  void note_missed_start(Instant air_time) {
    if (!feed_.predates_start() || hopeful_at_ <= air_time) return;
    watch_.log().note_stall(std::max(hopeful_since_, air_time - kLead), hopeful_at_);
  }

  void begin(const Scenario& scenario, std::uint32_t first_segment) {
    if (first_segment >= scenario.segments && has_undated_failures()) reporter_.uphold_mark();
    reporter_.begin(run_id_, first_segment, feed_.remembered_progress());
    const Instant now = BootClock::now();
    reporter_.note_origin(origin(now));
    note_missed_start(origin(now));
    feed_failures_.emplace(scenario, watch_.log(), origin(now), now);
    mark(feed_failures_->at_the_start(first_segment));
  }

  void watch_the_feed() {
    // First, so that a block which ends meanwhile does not pass for whole.
    const RangeSet lacking = feed_.lacking();
    const Instant now = BootClock::now();
    mark(feed_failures_->note(lacking, origin(now), now, is_leaving_));
    watch_.log().note_feed_behind(feed_failures_->is_behind());
    reporter_.note_fed(feed_failures_->fed());
    // The mark may then die with the process.
    if (reporter_.is_bypassing()) reporter_.owe_before(feed_failures_->first_unharmed());
  }

  void tend_the_desk() {
    if (!run_->settings().stand_ins) return;
    const Instant now = BootClock::now();
    const Scenario& scenario = run_->settings().scenario;
    const bool is_able = !is_leaving_ && !feed_failures_->is_behind() && run_->can_play();
    if (!desk_) {
      if (!run_->is_over()) open_the_desk(is_able, now);
    } else if (run_->is_over() && now > origin(now) + scenario.deadline_of(scenario.segments - 1)) {
      // Until then, hosts that are still at work would take its silence for a loss.
      close_the_desk();
    } else {
      desk_->set_able(is_able, now);
      for (const PlayedTurn& turn : run_->take_played_turns()) desk_->note_turn(turn, now);
    }
  }

  void open_the_desk(bool is_able, Instant now) {
    const std::uint32_t host = context_.self.index;
    probe_.emplace(run_->settings(), host);
    desk_.emplace(homes_of(run_->settings()), host, reporter_.incarnation(),
                  GuestDesk::Handlers{.send = std::bind_front(&Reporter::send_stand_in, &reporter_),
                                      .seat = std::bind_front(&HostRun::seat, &*run_)},
                  GuestDesk::Means{probe_->phones(), run_->most_guests()}, is_able, now);
    beats_ = context_.loop.every(StandInRules().beat, [this] {
      desk_->beat({probe_->measure(), run_->most_guests()}, BootClock::now());
    });
    reporter_.on_stand_in(
        [this](const StandInMessage& message) { desk_->hear(message, BootClock::now()); });
  }

  void close_the_desk() {
    reporter_.on_stand_in({});
    beats_.reset();
    desk_.reset();
    probe_.reset();
  }

  // When run time was 0, at the latest.
  Instant origin(Instant now) const { return now - feed_.clock()->at_least(now); }

  void add_links(Batch& batch, Instant sent_from, const SegmentTimes& times) {
    const Instant now = BootClock::now();
    children_.note(feed_.take_children(), now);
    batch.children = children_.between(sent_from, origin(now) + times.block_end(batch.segment));
    batch.collectors_heard = reporter_.heard_since(sent_from);
  }

  // A look reads several files.
  void watch_the_memory() {
    const Instant now = BootClock::now();
    if (now < next_look_at_memory_ || run_->is_over()) return;
    next_look_at_memory_ = now + kMemoryLookPeriod;
    reporter_.note_memory(is_short_of_memory());
  }

  void mark(const std::optional<FeedFailures::Failure>& failure) {
    if (failure) reporter_.mark_feed_failure(*failure);
  }

  HostRunHandlers handlers(const Scenario& scenario) {
    return {.clock = [this] { return feed_.clock(); },
            .ask_time = [this] { feed_.ask_time(); },
            .predecessors_end =
                [this] {
                  return std::max(reporter_.next_segment(run_id_), feed_.remembered_progress());
                },
            .origin_before_a_failure = [this] { return reporter_.origin_before_a_failure(); },
            .follows_a_failure = [this] { return reporter_.follows_a_failure(); },
            .began_on_time =
                [this] { return feed_.predates_start() || feed_.leaps().was_ever_right(); },
            .began = std::bind_front(&Host::begin, this, scenario),
            .owes_before = [this](std::uint32_t segment) { reporter_.owe_batches_before(segment); },
            .resumed_slowly = std::bind_front(&Reporter::mark_slow_resume, &reporter_),
            .sealed =
                [this, times = scenario.times()](Batch batch, Instant sent_from) {
                  add_links(batch, sent_from, times);
                  children_.forget_before(sent_from);
                  reporter_.report(std::move(batch));
                },
            .drafted =
                [this, times = scenario.times()](Batch draft, Instant sent_from) {
                  add_links(draft, sent_from, times);
                  reporter_.save_draft(std::move(draft));
                },
            .previews = {.send = std::bind_front(&Reporter::send_preview, &reporter_),
                         .withdraw = std::bind_front(&Reporter::withdraw_previews, &reporter_)},
            .froze = [this](Range segments) { reporter_.mark_frozen(segments); },
            .sealed_ahead = std::bind_front(&Reporter::mark_sealed_ahead, &reporter_),
            .readings = [this] { return feed_.readings(); },
            .confirmed = [this](ClockReading reading) { reporter_.mark_reading(run_id_, reading); },
            .unanswered = std::bind_front(&Reporter::mark_unanswered, &reporter_),
            .stood_still = [this](Interval pause) { note_standstill(pause); }};
  }

  const NodeContext context_;
  const ProcessStart start_;
  RunId run_id_ = 0;
  bool only_relays_ = false;
  bool is_leaving_ = false;
  Instant next_look_at_memory_;
  LinkLog children_;
  std::string set_up_failure_;
  std::vector<Standstill> standstills_;
  // Those whose batches still need a reading of the clock.
  std::list<std::pair<RunId, Timeliness>> earlier_runs_;
  Subscription retry_;
  ContactWatch watch_;
  Subscription collectors_wait_;  // Their handshakes would hold up the feed and the receivers.
  Reporter reporter_;
  OnFatalSignal crash_;
  std::optional<HostRun> run_;
  // While a run with stand-ins is on air.
  std::optional<SpeedProbe> probe_;
  std::optional<GuestDesk> desk_;
  Subscription beats_;
  std::optional<Farewell> farewell_;
  std::optional<FeedFailures> feed_failures_;  // Once the run has begun.
  HostFeed feed_;
  Instant enrolled_at_;
  // The last unbroken time for which it waited for the start, with a way to a tower.
  Instant hopeful_since_ = BootClock::now();
  Instant hopeful_at_ = hopeful_since_;
  Subscription looks_;
  std::optional<RollLinks> roll_;  // While it names its children, or is searching.
  Subscription namings_;
};

}  // namespace

std::unique_ptr<Role> start_host(const NodeContext& context, const ProcessStart& start) {
  return std::make_unique<Host>(context, start);
}

}  // namespace layercast::inline host
