#include "results/format/report.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "core/base/bytes.h"
#include "core/base/error.h"
#include "results/format/envelope.h"
#include "results/format/outcome_code.h"
#include "results/format/report.pb.h"
#include "results/format/stored_ranges.h"

namespace layercast::inline results {
namespace {

using namespace std::chrono_literals;
using Numbers = google::protobuf::RepeatedField<std::uint64_t>;

// Beyond any run, and near enough for sums of such times not to overflow.
constexpr Duration kFurthestTime = std::chrono::years(10);

void require(bool condition) {
  if (!condition) throw BadInput("a report is malformed");
}

void pack(const Histogram& histogram, Numbers& packed) {
  std::uint64_t empty = 0;
  for (const std::uint64_t count : histogram.buckets()) {
    if (count == 0) {
      ++empty;
      continue;
    }
    if (empty > 0) {
      packed.Add(0);
      packed.Add(std::exchange(empty, 0));
    }
    packed.Add(count);
  }
}

Histogram unpack(const Numbers& packed) {
  std::vector<std::uint64_t> buckets;
  for (int at = 0; at < packed.size(); ++at) {
    const std::uint64_t count = packed[at];
    const std::uint64_t times = count == 0 && ++at < packed.size() ? packed[at] : 1;
    require(times <= Histogram::kMaxBuckets - buckets.size());
    buckets.insert(buckets.end(), times, count);
  }
  return Histogram(std::move(buckets));
}

void pack(const std::vector<Outcome>& outcomes, wire::SealedBatch& sealed) {
  sealed.mutable_outcomes()->resize(outcomes.size());
  std::ranges::transform(outcomes, sealed.mutable_outcomes()->begin(), code_of);
  if (std::ranges::all_of(outcomes, [](Outcome one) { return one.absent == Absence::kPresent; })) {
    return;
  }
  sealed.mutable_absences()->resize(outcomes.size());
  std::ranges::transform(outcomes, sealed.mutable_absences()->begin(),
                         [](Outcome outcome) { return static_cast<char>(outcome.absent); });
}

std::uint8_t largest_of(ByteView codes) {
  std::uint8_t largest = 0;
  for (const std::uint8_t code : codes) largest = std::max(largest, code);
  return largest;
}

std::vector<Outcome> unpack_outcomes(const wire::SealedBatch& sealed) {
  const ByteView codes = as_bytes(sealed.outcomes());
  const ByteView absences = as_bytes(sealed.absences());
  require(largest_of(codes) < kOutcomeCodes);
  require(largest_of(absences) <= static_cast<std::uint8_t>(Absence::kCutOff));
  require(absences.empty() || absences.size() == codes.size());

  // Looking one up is several times as fast as dividing.
  static constexpr auto kByCode = [] {
    std::array<Outcome, kOutcomeCodes> all;
    for (std::size_t code = 0; code < all.size(); ++code) all[code] = outcome_of(code);
    return all;
  }();
  std::vector<Outcome> outcomes(codes.size());
  std::ranges::transform(codes, outcomes.begin(), [](std::uint8_t code) { return kByCode[code]; });
  for (std::size_t seat = 0; seat < absences.size(); ++seat) {
    outcomes[seat].absent = static_cast<Absence>(absences[seat]);
  }
  return outcomes;
}

void pack(const Guests& guests, wire::SealedGuests& sealed) {
  sealed.set_home(guests.home);
  *sealed.mutable_places() = to_stored(guests.places);
  std::ranges::transform(guests.outcomes, std::back_inserter(*sealed.mutable_outcomes()), code_of);
  if (!guests.crashed_places.empty()) {
    *sealed.mutable_crashed_places() = to_stored(guests.crashed_places);
  }
}

std::vector<Guests> unpack_guests(const wire::SealedBatch& batch) {
  std::vector<Guests> all;
  for (const wire::SealedGuests& sealed : batch.guests()) {
    require(all.empty() || all.back().home < sealed.home());
    Guests& guests =
        all.emplace_back(Guests{.home = sealed.home(),
                                .places = from_stored(sealed.places()),
                                .crashed_places = from_stored(sealed.crashed_places())});
    require(guests.places.count() == sealed.outcomes().size());
    for (const std::uint8_t code : as_bytes(sealed.outcomes())) {
      require(code < kOutcomeCodes && outcome_of(code).cause <= Cause::kMissed);
      guests.outcomes.push_back(outcome_of(code));
    }
  }
  return all;
}

WitnessEvidence unpack_witness_evidence(const wire::SealedBatch& sealed) {
  const auto time = [](std::int64_t ms) {
    require(std::chrono::abs(std::chrono::duration<double, std::milli>(ms)) <= kFurthestTime);
    return Duration(ms * 1ms);
  };
  std::vector<Outage> outages;
  for (const wire::SealedOutage& one : sealed.outages()) {
    outages.push_back({time(one.from_ms()), time(one.to_ms()), time(one.trying_for_ms())});
  }
  return {from_stored(sealed.known_aired()), sealed.isolated(), from_stored(sealed.overdue_slots()),
          std::move(outages)};
}

// A machine may have been up for long.
Duration unpack_time(std::int64_t ns) {
  require(-5 * kFurthestTime <= Duration(ns) && Duration(ns) <= 5 * kFurthestTime);
  return Duration(ns);
}

void pack(std::uint64_t boot, Instant instant, wire::SealedInstant& sealed) {
  sealed.set_boot(boot);
  sealed.set_ns(instant.time_since_epoch().count());
}

std::optional<Batch::Unconfirmed> unpack_unconfirmed(const wire::SealedBatch& sealed) {
  if (!sealed.has_unconfirmed()) return std::nullopt;
  return {{sealed.unconfirmed().boot(), Instant(unpack_time(sealed.unconfirmed().ns())),
           sealed.timely_for()}};
}

template <typename Enum>
Enum up_to(Enum last, std::uint32_t number) {
  require(number <= static_cast<std::uint32_t>(last));
  return static_cast<Enum>(number);
}

Excuse unpack_excuse(const wire::SealedBatch& sealed) {
  if (sealed.cut_off()) return sealed.alone() ? Excuse::kCut : Excuse::kCutWithRelays;
  return up_to(Excuse::kDown, sealed.excuse());
}

void pack(const Roll& roll, wire::SealedRoll& sealed) {
  sealed.set_collectors(roll.collectors);
  *sealed.mutable_heard() = to_stored(roll.heard);
}

Roll unpack(const wire::SealedRoll& sealed) {
  return {sealed.collectors(), from_stored(sealed.heard())};
}

void pack(const Incarnation::Previous& previous, wire::SealedIncarnation::Previous& sealed) {
  sealed.set_id(previous.id);
  sealed.set_next_segment(previous.next_segment);
  sealed.set_death(static_cast<std::uint32_t>(previous.death));
  sealed.set_fed_begin(previous.fed.begin);
  sealed.set_fed_end(previous.fed.end);
  sealed.set_unsealed_begin(previous.unsealed.begin);
  sealed.set_unsealed_end(previous.unsealed.end);
  sealed.set_is_from_a_copy(previous.is_from_a_copy);
  sealed.set_had_stray_successor(previous.had_stray_successor);
}

Incarnation::Previous unpack(const wire::SealedIncarnation::Previous& sealed) {
  return {sealed.id(),
          sealed.next_segment(),
          up_to(Death::kInDoubt, sealed.death()),
          {sealed.fed_begin(), sealed.fed_end()},
          {sealed.unsealed_begin(), sealed.unsealed_end()},
          sealed.is_from_a_copy(),
          sealed.had_stray_successor()};
}

std::string unpack_node_name(const std::string& name) {
  require(name.find_first_not_of("abcdefghijklmnopqrstuvwxyz-0123456789") == std::string::npos);
  return name;
}

template <typename Message>
Message open(const Report& report) {
  Message message;
  require(message.ParseFromString(unwrap(report)));
  return message;
}

// A draft's key is not its batch's, since collectors may hold that although the host's disk lacks
// it. This leads from an incarnation to what its key has, and back.
IncarnationId flipped_if(bool is_draft, IncarnationId id) { return is_draft ? ~id : id; }

std::uint32_t first_number_for(const Incarnation& mark) {
  return mark.is_reading() ? kFirstReading : kFirstMark;
}

Batch unseal_batch(const Report& report) {
  const auto sealed = open<wire::SealedBatch>(report);
  return {
      .run = report.key.run,
      .host = report.key.host,
      .incarnation = flipped_if(sealed.is_draft(), report.key.incarnation),
      .segment = report.key.segment,
      .outcomes = unpack_outcomes(sealed),
      .plans_heard = {sealed.plans_heard().begin(), sealed.plans_heard().end()},
      .unplayed_places = from_stored(sealed.unplayed_places()),
      .late_seats = from_stored(sealed.late_seats()),
      .guests = unpack_guests(sealed),
      .missing_slots = from_stored(sealed.missing_slots()),
      .excuse = unpack_excuse(sealed),
      .partly_away = sealed.partly_away(),
      .collectors = sealed.collectors(),
      .silent_collectors = sealed.silent_collectors(),
      .silent_from = sealed.has_silent_from() ? std::optional(sealed.silent_from()) : std::nullopt,
      .last_cut = {sealed.last_cut_collectors(), sealed.last_cut_segment()},
      .presumes_feed_after = sealed.presumes_feed_after(),
      .had_feed_after = sealed.had_feed_after(),
      .lagged = sealed.lagged(),
      .overdue = sealed.overdue(),
      .collectors_heard = sealed.collectors_heard(),
      .storing = sealed.collectors_heard() & ~sealed.not_storing(),
      .heard_beside_towers = sealed.heard_beside_towers(),
      .doubt = up_to(Doubt::kPauseOutOfTurn, sealed.doubt()),
      .unconfirmed = unpack_unconfirmed(sealed),
      .witness_evidence =
          format_of(report) == 1 ? std::optional(unpack_witness_evidence(sealed)) : std::nullopt,
      .receiver_restarts = sealed.receiver_restarts(),
      .slowest_resume = sealed.slowest_resume(),
      .retried = sealed.retried(),
      .busy_for = unpack_time(sealed.busy_ns()),
      .cpu_time = Duration(sealed.cpu_ns()),
      .decode_times = unpack(sealed.decode_times()),
      .latencies = unpack(sealed.latencies()),
      .feed_delays = unpack(sealed.feed_delays()),
      .acknowledgement_times = unpack(sealed.acknowledgement_times()),
      .children = from_stored(sealed.children()),
      .crashed_seats = from_stored(sealed.crashed_seats()),
      .short_of_memory = sealed.short_of_memory(),
      .is_draft = sealed.is_draft(),
      .stands_for_a_gap = sealed.stands_for_a_gap(),
      .format = format_of(report)};
}

SendRecord unseal_send_record(const Report& report) {
  const ReportKey& key = report.key;
  const auto sealed = open<wire::SealedSendRecord>(report);
  return {key.run,
          key.host,
          key.incarnation,
          key.segment,
          from_stored(sealed.slots()),
          sealed.collectors(),
          sealed.storing(),
          from_stored(sealed.late_slots()),
          from_stored(sealed.blind_slots()),
          from_stored(sealed.children()),
          unpack(sealed.roll()),
          sealed.has_plan() ? std::optional(sealed.plan()) : std::nullopt,
          format_of(report)};
}

Incarnation unseal_incarnation(const Report& report) {
  const auto sealed = open<wire::SealedIncarnation>(report);
  Incarnation incarnation{report.key.run, report.key.host, report.key.incarnation,
                          sealed.first_segment()};
  if (sealed.has_previous()) incarnation.previous = unpack(sealed.previous());
  incarnation.run_segments = sealed.run_segments();
  incarnation.leeway = sealed.leeway();
  incarnation.serial = sealed.serial();
  incarnation.format = format_of(report);
  if (sealed.has_mark()) {
    const auto& mark = sealed.mark();
    require(mark.frozen_begin() <= mark.frozen_end());
    incarnation.mark = {mark.of(), {mark.frozen_begin(), mark.frozen_end()}};
    incarnation.mark->slow_resume = mark.slow_resume();
    if (mark.has_end()) incarnation.mark->end = unpack(mark.end());
    if (mark.has_last_roll()) incarnation.mark->last_roll = unpack(mark.last_roll());
    incarnation.mark->fault_lifted_at = unpack_node_name(mark.fault_lifted_at());
    if (mark.has_ended_before()) incarnation.mark->ended_before = mark.ended_before();
    if (mark.has_short_of_memory_before()) {
      incarnation.mark->short_of_memory_before = mark.short_of_memory_before();
    }
    if (mark.has_fault()) {
      const auto& fault = mark.fault();
      incarnation.mark->fault = {unpack_time(fault.at_ns()), fault.index(), fault.has_lasted(),
                                 fault.is_final()};
    }
    require(mark.sealed_ahead_begin() <= mark.sealed_ahead_end());
    incarnation.mark->sealed_ahead = {mark.sealed_ahead_begin(), mark.sealed_ahead_end()};
    if (mark.has_preview()) {
      const auto& plans = mark.preview().plans_heard();
      incarnation.mark->preview = {mark.previewed_segment(),
                                   unpack_outcomes(mark.preview()),
                                   unpack_guests(mark.preview()),
                                   {plans.begin(), plans.end()}};
    }
    if (mark.has_holdup()) {
      const auto& holdup = mark.holdup();
      require(holdup.from_ns() <= holdup.to_ns());
      incarnation.mark->holdup = {holdup.host(), unpack_time(holdup.from_ns()),
                                  unpack_time(holdup.to_ns()), holdup.has_failed(),
                                  holdup.has_started()};
    }
    if (mark.has_read_at()) {
      incarnation.mark->reading = {Instant(unpack_time(mark.read_at().ns())),
                                   unpack_time(mark.at_most_ns()), unpack_time(mark.alone_for_ns()),
                                   mark.tower()};
      incarnation.mark->boot = mark.read_at().boot();
    }
    if (mark.has_unanswered()) {
      incarnation.mark->unanswered = {mark.unanswered().segment(),
                                      mark.unanswered().silent_collectors()};
    }
    if (mark.has_feed_failure()) {
      const auto& failure = mark.feed_failure();
      require(failure.begin() <= failure.end());
      incarnation.mark->feed_failure = {failure.number(), {failure.begin(), failure.end()}};
    }
  }
  if (sealed.has_unsaved()) {
    const auto& unsaved = sealed.unsaved();
    require(unsaved.begin() <= unsaved.end());
    incarnation.unsaved = {unsaved.host(), {unsaved.begin(), unsaved.end()}, unsaved.id()};
    if (unsaved.has_watcher()) incarnation.unsaved->watcher = unsaved.watcher();
  }
  if (report.key.segment != kIncarnationRecord) {
    require((incarnation.mark || incarnation.unsaved) &&
            incarnation.is_reading() == (report.key.segment < kFirstMark));
    incarnation.number = report.key.segment - first_number_for(incarnation);
  }
  return incarnation;
}

}  // namespace

Report seal(const Batch& batch) {
  wire::SealedBatch sealed;
  pack(batch.outcomes, sealed);
  sealed.mutable_plans_heard()->Add(batch.plans_heard.begin(), batch.plans_heard.end());
  if (!batch.unplayed_places.empty()) {
    *sealed.mutable_unplayed_places() = to_stored(batch.unplayed_places);
  }
  if (!batch.late_seats.empty()) *sealed.mutable_late_seats() = to_stored(batch.late_seats);
  for (const Guests& guests : batch.guests) pack(guests, *sealed.add_guests());
  if (!batch.missing_slots.empty())
    *sealed.mutable_missing_slots() = to_stored(batch.missing_slots);
  sealed.set_excuse(static_cast<std::uint32_t>(batch.excuse));
  sealed.set_partly_away(batch.partly_away);
  sealed.set_collectors(batch.collectors);
  sealed.set_silent_collectors(batch.silent_collectors);
  if (batch.silent_from) sealed.set_silent_from(*batch.silent_from);
  sealed.set_last_cut_collectors(batch.last_cut.collectors);
  sealed.set_last_cut_segment(batch.last_cut.segment);
  sealed.set_short_of_memory(batch.short_of_memory);
  sealed.set_presumes_feed_after(batch.presumes_feed_after);
  sealed.set_had_feed_after(batch.had_feed_after);
  sealed.set_lagged(batch.lagged);
  sealed.set_overdue(batch.overdue);
  sealed.set_collectors_heard(batch.collectors_heard);
  sealed.set_not_storing(batch.collectors_heard & ~batch.storing);
  sealed.set_heard_beside_towers(batch.heard_beside_towers);
  sealed.set_doubt(static_cast<std::uint32_t>(batch.doubt));
  if (const auto& unconfirmed = batch.unconfirmed) {
    pack(unconfirmed->boot, unconfirmed->decoded_by, *sealed.mutable_unconfirmed());
    sealed.set_timely_for(unconfirmed->timely_for);
  }
  sealed.set_receiver_restarts(batch.receiver_restarts);
  sealed.set_slowest_resume(batch.slowest_resume);
  sealed.set_retried(batch.retried);
  sealed.set_busy_ns(batch.busy_for.count());
  sealed.set_cpu_ns(batch.cpu_time.count());
  pack(batch.decode_times, *sealed.mutable_decode_times());
  pack(batch.latencies, *sealed.mutable_latencies());
  pack(batch.feed_delays, *sealed.mutable_feed_delays());
  pack(batch.acknowledgement_times, *sealed.mutable_acknowledgement_times());
  if (!batch.children.empty()) *sealed.mutable_children() = to_stored(batch.children);
  if (!batch.crashed_seats.empty())
    *sealed.mutable_crashed_seats() = to_stored(batch.crashed_seats);
  sealed.set_is_draft(batch.is_draft);
  sealed.set_stands_for_a_gap(batch.stands_for_a_gap);
  return wrap({batch.run, batch.host, flipped_if(batch.is_draft, batch.incarnation), batch.segment},
              sealed.SerializeAsString(), batch.format);
}

Report seal(const SendRecord& record) {
  wire::SealedSendRecord sealed;
  *sealed.mutable_slots() = to_stored(record.slots);
  sealed.set_collectors(record.collectors);
  sealed.set_storing(record.storing);
  if (!record.late_slots.empty()) *sealed.mutable_late_slots() = to_stored(record.late_slots);
  if (!record.blind_slots.empty()) *sealed.mutable_blind_slots() = to_stored(record.blind_slots);
  *sealed.mutable_children() = to_stored(record.children);
  pack(record.roll, *sealed.mutable_roll());
  if (record.plan) sealed.set_plan(*record.plan);
  return wrap({record.run, record.writer, record.incarnation, record.segment},
              sealed.SerializeAsString(), record.format);
}

Report seal(const Incarnation& incarnation) {
  wire::SealedIncarnation sealed;
  sealed.set_first_segment(incarnation.first_segment);
  if (incarnation.previous) pack(*incarnation.previous, *sealed.mutable_previous());
  sealed.set_run_segments(incarnation.run_segments);
  sealed.set_leeway(incarnation.leeway);
  sealed.set_serial(incarnation.serial);
  if (const auto& unsaved = incarnation.unsaved) {
    sealed.mutable_unsaved()->set_host(unsaved->host);
    sealed.mutable_unsaved()->set_begin(unsaved->segments.begin);
    sealed.mutable_unsaved()->set_end(unsaved->segments.end);
    sealed.mutable_unsaved()->set_id(unsaved->id);
    if (unsaved->watcher) sealed.mutable_unsaved()->set_watcher(*unsaved->watcher);
  }
  if (const auto& mark = incarnation.mark) {
    sealed.mutable_mark()->set_of(mark->of);
    sealed.mutable_mark()->set_frozen_begin(mark->frozen.begin);
    sealed.mutable_mark()->set_frozen_end(mark->frozen.end);
    sealed.mutable_mark()->set_slow_resume(mark->slow_resume);
    if (mark->end) pack(*mark->end, *sealed.mutable_mark()->mutable_end());
    if (mark->last_roll) pack(*mark->last_roll, *sealed.mutable_mark()->mutable_last_roll());
    sealed.mutable_mark()->set_fault_lifted_at(mark->fault_lifted_at);
    if (mark->ended_before) sealed.mutable_mark()->set_ended_before(*mark->ended_before);
    if (mark->short_of_memory_before) {
      sealed.mutable_mark()->set_short_of_memory_before(*mark->short_of_memory_before);
    }
    if (const auto& fault = mark->fault) {
      auto& stored = *sealed.mutable_mark()->mutable_fault();
      stored.set_at_ns(fault->at.count());
      stored.set_index(fault->index);
      stored.set_has_lasted(fault->has_lasted);
      stored.set_is_final(fault->is_final);
    }
    sealed.mutable_mark()->set_sealed_ahead_begin(mark->sealed_ahead.begin);
    sealed.mutable_mark()->set_sealed_ahead_end(mark->sealed_ahead.end);
    if (const auto& preview = mark->preview) {
      sealed.mutable_mark()->set_previewed_segment(preview->segment);
      auto& stored = *sealed.mutable_mark()->mutable_preview();
      pack(preview->outcomes, stored);
      for (const Guests& guests : preview->guests) pack(guests, *stored.add_guests());
      stored.mutable_plans_heard()->Add(preview->plans_heard.begin(), preview->plans_heard.end());
    }
    if (const auto& holdup = mark->holdup) {
      auto& stored = *sealed.mutable_mark()->mutable_holdup();
      stored.set_host(holdup->host);
      stored.set_from_ns(holdup->from.count());
      stored.set_to_ns(holdup->to.count());
      stored.set_has_failed(holdup->has_failed);
      stored.set_has_started(holdup->has_started);
    }
    if (mark->reading) {
      pack(mark->boot, mark->reading->at, *sealed.mutable_mark()->mutable_read_at());
      sealed.mutable_mark()->set_at_most_ns(mark->reading->at_most.count());
      sealed.mutable_mark()->set_alone_for_ns(mark->reading->alone_for.count());
      sealed.mutable_mark()->set_tower(mark->reading->tower);
    }
    if (const auto& unanswered = mark->unanswered) {
      auto& stored = *sealed.mutable_mark()->mutable_unanswered();
      stored.set_segment(unanswered->segment);
      stored.set_silent_collectors(unanswered->silent_collectors);
    }
    if (const auto& failure = mark->feed_failure) {
      auto& stored = *sealed.mutable_mark()->mutable_feed_failure();
      stored.set_number(failure->number);
      stored.set_begin(failure->segments.begin);
      stored.set_end(failure->segments.end);
    }
  }
  const std::uint32_t place =
      incarnation.number ? first_number_for(incarnation) + *incarnation.number : kIncarnationRecord;
  return wrap({incarnation.run, incarnation.host, incarnation.id, place},
              sealed.SerializeAsString(), incarnation.format);
}

std::variant<Batch, SendRecord, Incarnation> unseal(const Report& report) {
  if (!report.key.is_of_a_segment()) return unseal_incarnation(report);
  if (report.key.host >= kFirstTowerWriter) return unseal_send_record(report);
  return unseal_batch(report);
}

}  // namespace layercast::inline results
