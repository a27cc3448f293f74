#include "results/evidence/host_clocks.h"

#include <algorithm>

#include "core/scenario/moves.h"
#include "results/evidence/gaps.h"

namespace layercast::inline results {
namespace {

// A tower that records a segment which opens so long after a deadline has lived for over a second
// after that deadline. If the other could hear it, it was asked for the time meanwhile.
constexpr Duration kDeadlineToRecord = std::chrono::seconds(3);

bool claims_a_pause(const Batch& batch) {
  const auto is_paused = [](Outcome one) { return one.absent == Absence::kPaused; };
  return batch.excuse == Excuse::kPause || std::ranges::all_of(batch.outcomes, is_paused);
}

bool has_a_layer(const Batch& batch) {
  const auto has_one = [](std::span<const Outcome> outcomes) {
    return std::ranges::any_of(outcomes, [](Outcome one) { return one.layer > 0; });
  };
  return has_one(batch.outcomes) || std::ranges::any_of(batch.guests, has_one, &Guests::outcomes);
}

}  // namespace

std::vector<std::uint32_t> targets_by_seat(const RunSettings& settings, std::uint32_t host,
                                           std::uint32_t segment) {
  const Scenario& scenario = settings.scenario;
  const PhoneAssignment assignment = settings.assignment();
  std::vector<std::uint32_t> targets(assignment.seats(host));
  const Itinerary itinerary(scenario);
  for (std::uint32_t seat = 0; seat < targets.size(); ++seat) {
    const std::uint32_t phone = assignment.phone_at(host, seat);
    targets[seat] =
        scenario.groups[itinerary.group_at(scenario.group_of(phone), phone, segment)].target_layer;
  }
  return targets;
}

HostClocks::HostClocks(const RunSettings& settings, const Holdings& holdings,
                       std::span<const Incarnation> records, std::span<const HostReading> readings)
    : settings_(settings) {
  for (const auto& [writer, held] : holdings) {
    const std::uint32_t tower = writer.first - kFirstTowerWriter;
    if (tower < kTowerWriters) recorded_.at(tower).add(held);
  }
  for (const Incarnation& record : records) {
    if (!record.mark && record.previous && record.previous->death == Death::kKilled) {
      killed_.emplace(record.host, record.previous->id);
    }
    if (!record.mark && record.previous)
      predecessors_[{record.host, record.id}] = record.previous->id;
    if (!record.mark) continue;
    const Incarnation::Mark& mark = *record.mark;
    if (mark.end && mark.end->death == Death::kKilled) killed_.emplace(record.host, mark.end->id);
    if (!mark.frozen.empty()) frozen_[{record.host, mark.of}].add(mark.frozen);
    if (!mark.sealed_ahead.empty()) sealed_ahead_[{record.host, mark.of}].add(mark.sealed_ahead);
    if (const auto& unanswered = mark.unanswered) {
      unanswered_[{record.host, mark.of, unanswered->segment}] |= unanswered->silent_collectors;
    }
    if (mark.reading) readings_[{record.host, mark.boot}].push_back(*mark.reading);
  }
  for (const HostReading& one : readings) readings_[{one.host, one.boot}].push_back(one.reading);
  for (auto& [clock, own] : readings_) std::ranges::sort(own, {}, &ClockReading::at);
}

bool HostClocks::has_a_sure_layer(const Batch& batch) const {
  const auto frozen = frozen_.find({batch.host, batch.incarnation});
  return has_a_layer(batch) && is_confirmed(batch) &&
         (frozen == frozen_.end() || !frozen->second.contains(batch.segment));
}

bool HostClocks::follows(const Batch& later, const Batch& earlier) const {
  std::set<IncarnationId> passed;
  for (auto step = predecessors_.find({later.host, later.incarnation});
       step != predecessors_.end() && passed.insert(step->second).second;
       step = predecessors_.find({later.host, step->second})) {
    if (step->second == earlier.incarnation) return true;
  }
  return false;
}

void HostClocks::expose_wrong_clocks(std::span<Batch> batches) const {
  if (predecessors_.empty()) return;
  std::multimap<std::uint32_t, const Batch*> by_host;
  for (const Batch& batch : batches) by_host.emplace(batch.host, &batch);
  for (Batch& batch : batches) {
    if (batch.format <= kFormatOfFirstStandIns || by_host.count(batch.host) == 1) continue;
    const auto [first, last] = by_host.equal_range(batch.host);
    const bool is_refuted = std::any_of(first, last, [&](const auto& entry) {
      const Batch& other = *entry.second;
      return (follows(batch, other) || follows(other, batch)) && has_a_sure_layer(other);
    });
    if (is_refuted && !has_a_sure_layer(batch)) batch.stands_for_a_gap = true;
  }
}

void HostClocks::note_freeze(Batch& batch) const {
  const auto ahead = sealed_ahead_.find({batch.host, batch.incarnation});
  if (ahead != sealed_ahead_.end() && ahead->second.contains(batch.segment) &&
      claims_a_pause(batch)) {
    std::ranges::fill(batch.outcomes, Outcome{0, Cause::kFailed});
    batch.stands_for_a_gap = true;
    batch.excuse = Excuse::kNone;
    batch.decode_times = batch.latencies = {};
    return;
  }
  const auto frozen = frozen_.find({batch.host, batch.incarnation});
  if (frozen == frozen_.end() || !frozen->second.contains(batch.segment)) return;
  batch.guests.clear();
  if (batch.format == kFormatOf05) return batch.mark_absent(Absence::kPaused);
  batch.mark_frozen(targets_by_seat(settings_, batch.host, batch.segment));
}

std::span<const ClockReading> HostClocks::readings_after(const Batch& batch) const {
  const auto found = readings_.find({batch.host, batch.unconfirmed->boot});
  if (found == readings_.end()) return {};
  const std::vector<ClockReading>& all = found->second;
  return {std::ranges::lower_bound(all, batch.unconfirmed->decoded_by, {}, &ClockReading::at),
          all.end()};
}

TowerSet HostClocks::towers_outlasting(std::uint32_t segment) const {
  const Scenario& scenario = settings_.scenario;
  const Duration until =
      scenario.deadline_of(segment) + kDeadlineToRecord + settings_.head_start() - Duration(1);
  const std::uint64_t later =
      std::min<std::uint64_t>(until / scenario.times().frame_length(), scenario.segments - 1);
  TowerSet towers = 0;
  for (std::uint32_t tower = 0; tower < kTowerWriters; ++tower) {
    if (recorded_.at(tower).contains(later)) towers |= 1U << tower;
  }
  return towers;
}

bool HostClocks::is_confirmed(const Batch& batch) const {
  if (!batch.unconfirmed) return true;
  TowerSet timely_for = batch.unconfirmed->timely_for;
  const TowerSet needed = towers_outlasting(batch.segment);
  const auto is_enough = [&] { return timely_for != 0 && (needed & ~timely_for) == 0; };
  for (const ClockReading& reading : readings_after(batch)) {
    if (is_enough()) break;
    timely_for |= reading.shows_timely_for(batch.unconfirmed->decoded_by,
                                           settings_.scenario.deadline_of(batch.segment));
  }
  return is_enough();
}

CollectorSet HostClocks::collectors_silent_after(const Batch& batch) const {
  const auto found = unanswered_.find({batch.host, batch.incarnation, batch.segment});
  return found == unanswered_.end() ? 0 : found->second;
}

// Its phones decoded on time, or else stood still. So to leave out those that reached their
// target hides no miss.
Absence HostClocks::what_kept_readings_from(const Batch& batch, bool is_cut_off) const {
  if (!batch.missing_slots.empty() || !readings_after(batch).empty()) return Absence::kPresent;
  if (is_cut_off) return Absence::kCutOff;
  if (unanswered_.contains({batch.host, batch.incarnation, batch.segment}))
    return Absence::kPresent;
  return killed_.contains({batch.host, batch.incarnation}) ? Absence::kDown : Absence::kPresent;
}

void HostClocks::demand_confirmation(Batch& batch, bool is_cut_off,
                                     std::span<const Batch> segment) const {
  if (is_confirmed(batch)) return;
  batch.guests.clear();
  const auto twin = std::ranges::find_if(
      segment, [&](const Batch& other) { return other.host == batch.host && is_confirmed(other); });
  const Absence absence = what_kept_readings_from(batch, is_cut_off);
  const std::vector<std::uint32_t> targets = targets_by_seat(settings_, batch.host, batch.segment);
  for (std::size_t seat = 0; seat < batch.outcomes.size(); ++seat) {
    Outcome& outcome = batch.outcomes[seat];
    if (twin != segment.end() && batch.format == kFormatOf07 && outcome.layer > 0) {
      const Outcome sure = twin->outcomes[seat];
      const bool hides_no_miss =
          sure.absent == Absence::kPresent || (sure.layer > 0 && outcome.layer >= targets[seat]);
      if (hides_no_miss && sure.layer <= outcome.layer) {
        outcome = sure;
        continue;
      }
    }
    const bool may_be_absent = absence != Absence::kPresent &&
                               outcome.absent == Absence::kPresent &&
                               outcome.cause < Cause::kFailed;
    const bool miss_or_absent = may_be_absent && Batch::fell_short(outcome, targets[seat]);
    if (may_be_absent && !miss_or_absent) outcome.absent = absence;
    if (outcome.layer == 0 && !miss_or_absent) continue;
    const bool present = outcome.absent == Absence::kPresent;
    if (present && outcome.layer >= targets[seat]) batch.unconfirmed_hits.add(Range::only(seat));
    // As with no layer, it missed by any clock. A doubt would give way to a stand-in's decode.
    if (settings_.stand_ins && present && outcome.cause == Cause::kMissed &&
        outcome.layer < targets[seat]) {
      outcome.layer = 0;
      continue;
    }
    outcome = {0, present ? Cause::kInDoubt : Cause::kMissed, outcome.absent};
    if (present) batch.doubt = Doubt::kClock;
  }
  batch.decode_times = batch.latencies = {};
}

bool awaits_clock_readings(const ReportStore& store, const RunSettings& settings) {
  const std::vector<Incarnation> records = incarnations_in(store, settings.id);
  const Holdings holdings = store.holdings(settings.id);
  std::vector<HostReading> readings;
  for (const Report& report : store.of_segment(settings.id, kFirstReading)) {
    readings.push_back(reading_in(std::get<Incarnation>(unseal(report))));
  }
  const HostClocks clocks(settings, holdings, records, readings);
  for (const auto& [writer, held] : holdings) {
    const RangeSet segments = held.shared_with(RangeSet({0, settings.scenario.segments}));
    if (writer.first >= kFirstTowerWriter || segments.empty()) continue;
    const Range last = segments.ranges().back();
    for (auto segment = static_cast<std::uint32_t>(last.end); segment > last.begin;) {
      const std::optional<Report> report =
          store.find({settings.id, writer.first, writer.second, --segment});
      if (!report) break;
      const Batch batch = std::get<Batch>(unseal(*report));
      if (!clocks.is_confirmed(batch)) return true;
      if (has_a_layer(batch)) break;
    }
  }
  return false;
}

}  // namespace layercast::inline results
