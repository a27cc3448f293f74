#include "cluster/feed/protocol/known_run.h"

#include <spdlog/spdlog.h>

namespace layercast::inline feed {

FixedRun::FixedRun(RunSettings given, std::string signed_text)
    : settings(std::move(given)),
      settings_text(std::move(signed_text)),
      schedule(settings.scenario) {}

KnownRun::KnownRun(const NodeContext& context, Handlers handlers)
    : layout_(context.layout),
      signer_(context.keys),
      handlers_(std::move(handlers)),
      contradictions_(context.metrics.counter(
          "clock_contradictions_total", "Answers about the run time that lay outside its bounds")),
      doubt_(context.metrics.gauge("clock_doubt_seconds", "Between the bounds on the run time")) {}

SlotNumber KnownRun::oldest_useful(Instant now) const {
  if (!clock()) return 0;
  const FeedSchedule& schedule = fixed_->schedule;
  return schedule.first_slot_of(schedule.oldest_on_air(clock()->at_least(now)));
}

bool KnownRun::under_way(Instant now) const {
  return clock() && oldest_useful(now) < fixed_->schedule.end();
}

void KnownRun::offer(RunSettings settings) {
  if (settings.serial <= serial()) return;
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

void KnownRun::begin(RunSettings settings, std::string signed_text) {
  spdlog::info("run {:016x} is the cluster's run {}", settings.id, settings.serial);
  fixed_ = std::make_shared<const FixedRun>(std::move(settings), std::move(signed_text));
  estimate_ = {};
  time_source_at_ = BootClock::now();
  handlers_.run_began();
}

void KnownRun::learn(const TimeAnswer& answer, Instant now, const TimeSource& source) {
  const bool first = !clock();
  if (!estimate_.learn(answer, now, source)) contradictions_.Increment();
  doubt_.Set(to_seconds(clock()->doubt(now)));
  if (!first) return;
  spdlog::info("the run time is {:.3f} s", to_seconds(clock()->at_most(now)));
  handlers_.time_learnt();
}

}  // namespace layercast::inline feed
