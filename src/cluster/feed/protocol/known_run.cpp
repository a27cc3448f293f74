#include "cluster/feed/protocol/known_run.h"

#include <spdlog/spdlog.h>

namespace layercast::inline feed {

FixedRun::FixedRun(RunSettings given)
    : settings(std::move(given)), settings_text(serialize(settings)), schedule(settings.scenario) {}

KnownRun::KnownRun(Metrics& metrics, Handlers handlers)
    : handlers_(std::move(handlers)),
      contradictions_(metrics.counter("clock_contradictions_total",
                                      "Answers about the run time that lay outside its bounds")),
      doubt_(metrics.gauge("clock_doubt_seconds", "Between the bounds on the run time")) {}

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
  spdlog::info("run {:016x} is the cluster's run {}", settings.id, settings.serial);
  fixed_ = std::make_shared<const FixedRun>(std::move(settings));
  estimate_ = {};
  handlers_.run_began();
}

void KnownRun::learn(const TimeAnswer& answer, Instant now) {
  const bool first = !clock();
  if (!estimate_.learn(answer, now)) contradictions_.Increment();
  doubt_.Set(to_seconds(clock()->doubt(now)));
  if (!first) return;
  spdlog::info("the run time is {:.3f} s", to_seconds(clock()->at_most(now)));
  handlers_.time_learnt();
}

}  // namespace layercast::inline feed
