#include "cluster/feed/protocol/known_run.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/feed/timing.h"

namespace layercast::inline feed {

FixedRun::FixedRun(RunSettings given, std::string signed_text)
    : settings(std::move(given)),
      settings_text(std::move(signed_text)),
      schedule(settings.scenario) {}

RunOnAir run_at_segment(const RunSettings& settings, std::uint32_t segment) {
  const Scenario& scenario = settings.scenario;
  return {scenario.name, segment, scenario.segments, scenario.segment_ms, settings.owner};
}

KnownRun::KnownRun(const NodeContext& context, Handlers handlers)
    : layout_(context.layout),
      is_tower_(context.self.role == RoleKind::kTower),
      is_host_(context.self.role == RoleKind::kHost),
      index_(context.self.index),
      signer_(context.keys),
      handlers_(std::move(handlers)),
      contradictions_(context.metrics.counter(
          "clock_contradictions_total", "Answers about the run time that lay outside its bounds")),
      doubt_(context.metrics.gauge("clock_doubt_seconds", "Between the bounds on the run time")) {}

const std::optional<RunClock>& KnownRun::clock() const {
  static const std::optional<RunClock> none = std::nullopt;
  return is_blank() ? none : kept_clock();
}

SlotNumber KnownRun::oldest_useful(Instant now) const {
  if (!clock()) return 0;
  const FeedSchedule& schedule = fixed_->schedule;
  return schedule.first_slot_of(schedule.oldest_on_air(clock()->at_least(now)));
}

bool KnownRun::under_way(Instant now) const {
  return clock() && oldest_useful(now) < fixed_->schedule.end();
}

std::optional<RunOnAir> KnownRun::on_air(Instant now) const {
  if (!under_way(now)) return std::nullopt;
  return run_at_segment(fixed_->settings, fixed_->schedule.segment_of(oldest_useful(now)));
}

bool KnownRun::awaits_seals(Instant now) const {
  if (!clock()) return false;
  const Scenario& scenario = fixed_->settings.scenario;
  return clock()->at_least(now) < scenario.deadline_of(scenario.segments - 1) + kTimeToSeal;
}

bool KnownRun::needs_seconding(Instant now) const {
  if (!clock() || estimate_.operators_reading(now)) return false;
  const Scenario& scenario = fixed_->settings.scenario;
  return clock()->at_least(now) < scenario.deadline_of(scenario.segments - 1) + kTimeQuestionGap;
}

void KnownRun::offer(RunSettings settings) {
  if (settings.serial > serial()) take(std::move(settings));
}

void KnownRun::take(RunSettings settings) {
  std::string text = signer_.sign(serialize(settings));
  begin(std::move(settings), std::move(text));
}

void KnownRun::offer_signed(std::string text) {
  const Signer::Verified verified = signer_.verify(text);
  const Node* signer = layout_.find(verified.signer);
  if (signer == nullptr || signer->role != RoleKind::kTower) {
    throw BadInput(verified.signer + " may not begin a run");
  }
  RunSettings settings = parse_run_settings(verified.text);
  if (settings.serial > serial()) begin(std::move(settings), std::move(text));
}

void KnownRun::set_in_doubt(bool in_doubt, Instant now) {
  if (in_doubt == this->in_doubt()) return;
  doubted_since_ = in_doubt ? std::optional(now) : std::nullopt;
  has_rival_ = false;
}

bool KnownRun::may_be_on_air(Instant now) const {
  return under_way(now) && !has_rival_ && now - doubted_since_.value_or(now) >= kWaitBeforeDisk;
}

void KnownRun::begin(RunSettings settings, std::string signed_text) {
  spdlog::info("run {:016x} is the cluster's run {}", settings.id, settings.serial);
  if (!settings.blank) keep_time_of({settings.id, settings.serial});
  has_rival_ = false;
  // Hosts may have been added since this node started, or since the run was made.
  const std::uint32_t hosts = std::min(settings.hosts, kMaxHosts);
  places_ = settings.left_out.empty() || hosts < settings.hosts
                ? TreePlaces(std::max(hosts_, hosts))
                : TreePlaces(hosts, settings.left_out);
  fixed_ = std::make_shared<const FixedRun>(std::move(settings), std::move(signed_text));
  handlers_.run_began();
}

void KnownRun::offer_stopped(TimedRun stopped) {
  if (is_blank() && stopped.serial > timed_.serial) keep_time_of(stopped);
}

void KnownRun::keep_time_of(TimedRun run) {
  if (is_tower_ && kept_clock()) past_starts_.emplace_back(timed_.id, kept_clock()->earliest_start);
  if (past_starts_.size() > kEarlierRunsKept) past_starts_.pop_front();
  earlier_.clear();
  timed_ = run;
  estimate_ = {};
  poll_ = {};
  time_source_at_ = BootClock::now();
}

void KnownRun::learn(const TimeAnswer& answer, Instant now, TimeSource source) {
  source.is_constant = !is_host_;
  const bool first = !kept_clock();
  estimate_.note_wall_lead(wall_clock_lead());
  if (!estimate_.learn(answer, now, source)) contradictions_.Increment();
  // Early answers are loose, so the latest counts. A tower that has restarted knows fewer runs.
  for (const auto& [run, ahead] : answer.earlier) {
    if (earlier_.contains(run) || earlier_.size() < kEarlierRunsKept) earlier_[run] = ahead;
  }
  doubt_.Set(to_seconds(kept_clock()->doubt(now)));
  if (!first) return;
  kept_since_ = kept_clock()->at_least(now);
  if (is_blank()) return;
  spdlog::info("the run time is {:.3f} s", to_seconds(clock()->at_most(now)));
  handlers_.time_learnt();
}

void KnownRun::learn_from_child(const TimeAnswer& answer, Instant now, const std::string& child) {
  const auto taken = is_tower_ && !kept_clock() ? poll_.hear(child, answer, now) : answer;
  if (taken) learn(*taken, now, {child, TimeRank::kHearsay});
}

std::vector<ClockReading> KnownRun::readings_for(RunId earlier, Instant now) const {
  if (earlier == timed_.id) return readings(now);
  const auto found = earlier_.find(earlier);
  if (found == earlier_.end()) return {};
  std::vector<ClockReading> all = readings(now);
  for (ClockReading& reading : all) reading.at_most += found->second;
  return all;
}

TimeAnswer KnownRun::answer(const TimeQuestion& question, Instant now) const {
  TimeAnswer answer{question.asked, kept_clock()->at_least(now), kept_clock()->at_most(now)};
  if (is_tower_) {
    // It may have stood still along with the asker, so its word alone is no reading.
    answer.reading = estimate_.towers_reading(now);
    if (answer.reading && answer.reading->alone_for > Duration::zero()) {
      answer.reading->tower = 1U << index_;
    }
  } else if (const std::vector<ClockReading> all = readings(now); !all.empty()) {
    answer.reading = std::ranges::max(
        all, {}, [](const ClockReading& one) { return std::pair(one.at, -one.at_most); });
  }
  answer.lapse = leaps().lapse();
  answer.kept_since = kept_since_;
  if (!is_tower_) answer.earlier = earlier_;
  for (const auto& [run, start] : past_starts_) answer.earlier[run] = now - start - answer.at_least;
  if (answer.reading) answer.reading->at = question.asked - (now - answer.reading->at);
  return answer;
}

}  // namespace layercast::inline feed
