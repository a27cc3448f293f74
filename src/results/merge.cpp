#include "results/merge.h"

#include <algorithm>
#include <utility>

namespace layercast {
namespace {

constexpr Outcome kWhileDown{0, Cause::kMissed, Absence::kDown};
constexpr Outcome kWhileFailed{0, Cause::kFailed, Absence::kPresent};

// What the hosts together know of a segment's slots.
struct AirEvidence {
  RangeSet heard_by_none;
  // Those of them that no tower or relay was known to hold either.
  RangeSet never_aired;
};

AirEvidence compare_hosts(std::span<const Batch> batches, std::uint32_t slots) {
  AirEvidence air{.heard_by_none = RangeSet({0, slots})};
  for (const Batch& batch : batches) {
    air.heard_by_none = air.heard_by_none.shared_with(batch.missing_slots);
  }
  air.never_aired = air.heard_by_none;
  for (const Batch& batch : batches) air.never_aired = air.never_aired.without(batch.known_aired);
  return air;
}

void apply(const AirEvidence& air, Batch& batch) {
  if (batch.missing_slots.empty()) return;
  const bool off_air = batch.missing_slots == air.never_aired;
  // With even one slot that nobody heard, the towers may have fallen silent, and a host that is a
  // few slots behind the others must not pass for absent.
  const bool cut_off = batch.isolated && air.heard_by_none.empty();
  for (Outcome& outcome : batch.outcomes) {
    if (off_air && outcome.cause == Cause::kFeed) outcome.cause = Cause::kOffAir;
    if (cut_off && outcome.absent == Absence::kPresent) outcome.absent = Absence::kCutOff;
  }
}

Outcome stricter(Outcome first, Outcome second) {
  return std::ranges::min(first, second, {}, [](Outcome outcome) {
    return std::pair(outcome.absent != Absence::kPresent, outcome.layer);
  });
}

void take(Batch batch, HostOutcomes& host) {
  if (host.seats.empty()) {
    host.seats = std::move(batch.outcomes);
  } else {
    std::ranges::transform(host.seats, batch.outcomes, host.seats.begin(), stricter);
  }
  host.missing_slots.add(batch.missing_slots);
  host.slowest_resume = std::max(host.slowest_resume, batch.slowest_resume);
}

}  // namespace

bool fits(const Batch& batch, const RunSettings& settings) {
  std::uint8_t highest = 0;
  for (const Outcome& outcome : batch.outcomes) highest = std::max(highest, outcome.layer);
  return batch.host < settings.hosts &&
         batch.outcomes.size() == settings.deal().seats(batch.host) &&
         highest <= settings.scenario.video.layers();
}

SegmentOutcomes merge(const RunSettings& settings, std::uint32_t segment,
                      std::vector<Batch> batches, std::span<const Gaps> gaps) {
  SegmentOutcomes merged{.segment = segment, .hosts = std::vector<HostOutcomes>(settings.hosts)};
  const AirEvidence air = compare_hosts(batches, settings.scenario.budget);
  for (Batch& batch : batches) {
    apply(air, batch);
    merged.plans_heard.insert(batch.plans_heard.begin(), batch.plans_heard.end());
    merged.measurements.add(batch);
    HostOutcomes& host = merged.hosts[batch.host];
    take(std::move(batch), host);
  }

  for (std::uint32_t host = 0; host < settings.hosts; ++host) {
    std::vector<Outcome>& seats = merged.hosts[host].seats;
    if (!seats.empty()) continue;
    if (gaps[host].down.contains(segment)) seats.assign(settings.deal().seats(host), kWhileDown);
    if (gaps[host].failed.contains(segment))
      seats.assign(settings.deal().seats(host), kWhileFailed);
  }
  return merged;
}

}  // namespace layercast
