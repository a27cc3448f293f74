#include "results/outcomes/merge.h"

#include <algorithm>
#include <map>
#include <utility>

namespace layercast::inline results {
namespace {

constexpr Outcome kWhileDown{0, Cause::kMissed, Absence::kDown};
constexpr Outcome kWhileFailed{0, Cause::kFailed, Absence::kPresent};

// The slots that a host lacked when its phones needed them.
RangeSet slots_lacked(const Batch& batch) {
  RangeSet slots = batch.overdue_slots;
  slots.add(batch.missing_slots);
  return slots;
}

bool any_explains(std::span<const Outage> theirs, const Outage& ours) {
  return std::ranges::any_of(theirs, [&](const Outage& one) { return explains(one, ours); });
}

// What the hosts together know of a segment's slots. It refers to their batches.
class AirEvidence {
 public:
  AirEvidence(const Scenario& scenario, std::span<const Batch> batches,
              std::span<const Batch> later)
      : scenario_(scenario), batches_(batches), heard_by_none_({0, scenario.budget}) {
    for (const Batch& batch : batches) {
      heard_by_none_ = heard_by_none_.shared_with(batch.missing_slots);
    }
    for (const Batch& batch : later) latest_[{batch.host, batch.incarnation}] = &batch;
    never_aired_ = heard_by_none_;
    for (const Batch& batch : batches) never_aired_ = never_aired_.without(batch.known_aired);
  }

  bool shows_off_air(const Batch& batch) const { return batch.missing_slots == never_aired_; }

  // Silent towers must not pass for a cut. When they fall silent, hosts stop a few slots apart, so
  // the witness must have all of the slots. When they come back, some hosts find them sooner than
  // others, so the witness must not have shared the outage.
  bool shows_cut_off(const Batch& batch) const {
    const RangeSet lacked = slots_lacked(batch);
    if (!batch.isolated || lacked.empty() || !heard_by_none_.empty()) return false;
    return std::ranges::any_of(batches_, [&](const Batch& witness) {
      if (witness.host == batch.host || !witness.missing_slots.shared_with(lacked).empty()) {
        return false;
      }
      return batch.outages.empty() ? was_prompt(witness, lacked)
                                   : !shared_an_outage(batch, witness);
    });
  }

 private:
  // Batches stored by version 0.1 list no outages. A witness is then trusted if it had the slots in
  // half of the time that the first had until the deadline.
  bool was_prompt(const Batch& witness, const RangeSet& slots) const {
    const double first_ms = scenario_.timing().start_ms(slots.ranges().front().begin);
    const double allowed_ms = scenario_.segment_ms - first_ms + scenario_.deadline_ms;
    return static_cast<double>(witness.feed_delays.quantile_ms(1)) <= allowed_ms / 2;
  }

  // An outage that began after the segment is shared only if it began about when ours did. And
  // what looks like a slow recovery may go on for too long to be one, as later batches show.
  bool shared_an_outage(const Batch& batch, const Batch& witness) const {
    const Outage ours = outage_of(batch);
    const Duration latest_onset =
        std::max(scenario_.start_of(batch.segment + 1), ours.from + kSameOnset);
    if (std::ranges::none_of(witness.outages, [&](const Outage& theirs) {
          return theirs.from <= latest_onset && explains(theirs, ours);
        })) {
      return false;
    }
    const Batch* our_later = later_batch_of(batch);
    const Batch* their_later = later_batch_of(witness);
    if (our_later == nullptr || their_later == nullptr) return true;
    if (their_later->segment < our_later->segment) return true;
    const auto whole = std::ranges::find(our_later->outages, ours.from, &Outage::from);
    return whole == our_later->outages.end() || any_explains(witness.outages, *whole) ||
           any_explains(their_later->outages, *whole);
  }

  const Batch* later_batch_of(const Batch& batch) const {
    const auto found = latest_.find({batch.host, batch.incarnation});
    return found != latest_.end() ? found->second : nullptr;
  }

  // The longest that reaches into the segment.
  Outage outage_of(const Batch& batch) const {
    Outage longest;
    for (const Outage& outage : batch.outages) {
      if (outage.to < scenario_.start_of(batch.segment)) continue;
      longest = std::ranges::max(longest, outage, {}, &Outage::length);
    }
    return longest;
  }

  const Scenario& scenario_;
  std::span<const Batch> batches_;
  // By host and incarnation.
  std::map<std::pair<std::uint32_t, std::uint64_t>, const Batch*> latest_;
  RangeSet heard_by_none_;
  // Those of them that no tower or relay was known to hold either.
  RangeSet never_aired_;
};

void compare_hosts(const Scenario& scenario, std::span<Batch> batches,
                   std::span<const Batch> later) {
  const AirEvidence air(scenario, batches, later);
  for (Batch& batch : batches) {
    if (batch.missing_slots.empty() && !batch.isolated) continue;
    const bool off_air = !batch.missing_slots.empty() && air.shows_off_air(batch);
    const bool cut_off = air.shows_cut_off(batch);
    for (Outcome& outcome : batch.outcomes) {
      if (off_air && outcome.cause == Cause::kFeed) outcome.cause = Cause::kOffAir;
      if (cut_off && outcome.absent == Absence::kPresent) outcome.absent = Absence::kCutOff;
    }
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
  const RangeSet lacked = slots_lacked(batch);
  return (lacked.empty() || lacked.ranges().back().end <= settings.scenario.budget) &&
         batch.host < settings.hosts &&
         batch.outcomes.size() == settings.deal().seats(batch.host) &&
         highest <= settings.scenario.video.layers();
}

bool needs_later_batches(std::span<const Batch> batches) {
  return std::ranges::any_of(batches, &Batch::isolated) &&
         std::ranges::any_of(
             batches, [](const Batch& batch) { return !batch.isolated && !batch.outages.empty(); });
}

SegmentOutcomes merge(const RunSettings& settings, std::uint32_t segment,
                      std::vector<Batch> batches, std::span<const Gaps> gaps,
                      std::span<const Batch> later) {
  SegmentOutcomes merged{.segment = segment, .hosts = std::vector<HostOutcomes>(settings.hosts)};
  compare_hosts(settings.scenario, batches, later);
  for (Batch& batch : batches) {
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

}  // namespace layercast::inline results
