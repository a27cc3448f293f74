#include "results/evidence/format_1/witness_rule.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <set>
#include <utility>

#include "results/evidence/missing_slots.h"

namespace layercast::inline results {
namespace {

using namespace std::chrono_literals;

// A host that keeps trying the towers is held up only by TCP. That repeats a dial after a second,
// backs off for about as long as a link was silent, and gives the link up after three.
constexpr Duration kRedial = 1s;
constexpr Duration kLinkGivenUp = 3s;
// Every host keeps trying for the first second. An outage shorter than this ends well within it.
constexpr Duration kShortOutage = 600ms;
// No outage can explain another that goes on for this much longer. A host that hears relays may
// wait 8 s for its turn to try the towers.
constexpr Duration kLongestRecovery = 10s;
// Hosts notice one loss of the towers within this time of each other.
constexpr Duration kSameOnset = 500ms;

const WitnessEvidence& evidence_of(const Batch& batch) { return *batch.witness_evidence; }

// Whether one cause could account for both, with `ours` the slower to recover.
bool explains(const Outage& theirs, const Outage& ours) {
  if (theirs.to <= ours.from || ours.to < theirs.from) return false;
  const Duration quick_recovery = std::min(kRedial + theirs.length(), kLinkGivenUp);
  const bool kept_trying = theirs.length() < kShortOutage || ours.trying_for >= quick_recovery;
  return ours.to - theirs.to < (kept_trying ? quick_recovery : kLongestRecovery);
}

// The slots that a host lacked when its phones needed them.
RangeSet slots_lacked(const Batch& batch) {
  RangeSet slots = evidence_of(batch).overdue_slots;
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
    for (const Batch& batch : batches)
      never_aired_ = never_aired_.without(evidence_of(batch).known_aired);
  }

  bool shows_off_air(const Batch& batch) const { return batch.missing_slots == never_aired_; }

  // Silent towers must not pass for a cut. When they fall silent, hosts stop a few slots apart, so
  // the witness must have all of the slots. When they come back, some hosts find them sooner than
  // others, so the witness must not have shared the outage.
  bool shows_cut_off(const Batch& batch) const {
    const RangeSet lacked = slots_lacked(batch);
    if (!evidence_of(batch).isolated || lacked.empty() || !heard_by_none_.empty()) return false;
    return std::ranges::any_of(batches_, [&](const Batch& witness) {
      if (witness.host == batch.host || !witness.missing_slots.shared_with(lacked).empty()) {
        return false;
      }
      return evidence_of(batch).outages.empty() ? was_prompt(witness, lacked)
                                                : !shared_an_outage(batch, witness);
    });
  }

 private:
  // Where a batch lists no outages, a witness is trusted if it had the slots in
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
        std::max(scenario_.times().frame_start(batch.segment + 1), ours.from + kSameOnset);
    if (std::ranges::none_of(evidence_of(witness).outages, [&](const Outage& theirs) {
          return theirs.from <= latest_onset && explains(theirs, ours);
        })) {
      return false;
    }
    const Batch* our_later = later_batch_of(batch);
    const Batch* their_later = later_batch_of(witness);
    if (our_later == nullptr || their_later == nullptr) return true;
    if (their_later->segment < our_later->segment) return true;
    const auto whole = std::ranges::find(evidence_of(*our_later).outages, ours.from, &Outage::from);
    return whole == evidence_of(*our_later).outages.end() ||
           any_explains(evidence_of(witness).outages, *whole) ||
           any_explains(evidence_of(*their_later).outages, *whole);
  }

  const Batch* later_batch_of(const Batch& batch) const {
    const auto found = latest_.find({batch.host, batch.incarnation});
    return found != latest_.end() ? found->second : nullptr;
  }

  // The longest that reaches into the segment.
  Outage outage_of(const Batch& batch) const {
    Outage longest;
    for (const Outage& outage : evidence_of(batch).outages) {
      if (outage.to < scenario_.times().frame_start(batch.segment)) continue;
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

// Whether later batches might show that one of these hosts was cut off.
bool needs_hindsight(std::span<const Batch> batches) {
  const auto isolated = [](const Batch& batch) { return evidence_of(batch).isolated; };
  return std::ranges::any_of(batches, isolated) &&
         std::ranges::any_of(batches, [&](const Batch& batch) {
           return !isolated(batch) && !evidence_of(batch).outages.empty();
         });
}

// Those of a few segments, up to the last that still lists this one's outages: an incarnation may
// end before that one.
std::vector<Batch> batches_well_after(const Scenario& scenario, std::uint32_t segment,
                                      const LaterBatches& later) {
  constexpr std::uint32_t kLooks = 10;
  const auto reach = static_cast<std::uint32_t>(kLongestRecovery / scenario.times().frame_length());
  std::set<std::uint32_t> looks;
  for (std::uint32_t look = 1; look <= kLooks; ++look) {
    looks.insert(segment + std::max(reach * look / kLooks, 1U));
  }
  std::vector<Batch> batches;
  for (const std::uint32_t look : looks)
    std::ranges::move(later(look), std::back_inserter(batches));
  std::erase_if(batches, [](const Batch& batch) { return !batch.witness_evidence; });
  return batches;
}

}  // namespace

void apply_witness_rule(const Scenario& scenario, std::span<Batch> batches,
                        const LaterBatches& later) {
  std::vector<Batch> hindsight;
  if (needs_hindsight(batches))
    hindsight = batches_well_after(scenario, batches.front().segment, later);
  const AirEvidence air(scenario, batches, hindsight);
  for (Batch& batch : batches) {
    if (!batch.missing_slots.empty() && air.shows_off_air(batch)) mark_off_air(batch);
    if (air.shows_cut_off(batch)) batch.mark_absent(Absence::kCutOff);
  }
}

}  // namespace layercast::inline results
