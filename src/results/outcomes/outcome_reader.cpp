#include "results/outcomes/outcome_reader.h"

#include <algorithm>
#include <tuple>

#include "core/base/error.h"
#include "results/format/envelope.h"
#include "results/outcomes/precedence.h"

namespace layercast::inline results {

namespace {

bool may_give_way_to_guests(const Batch& batch) {
  for (std::uint32_t seat = 0; seat < batch.outcomes.size(); ++seat) {
    if (home_contender(batch, seat).standing > Standing::kSure) return true;
  }
  return false;
}

// The hosts whose outcomes are their own word alone: they had every slot, claim no excuse, need no
// reading of their clock, and leave no phone to a stand-in.
std::vector<bool> self_evident(std::span<const Batch> batches, const RunSettings& settings) {
  std::vector<bool> evident(settings.hosts);
  for (const Batch& batch : batches) {
    if (batch.host < settings.hosts) evident[batch.host] = true;
  }
  for (const Batch& batch : batches) {
    if (batch.host < settings.hosts && (batch.needs_witnesses() || batch.unconfirmed ||
                                        (settings.stand_ins && may_give_way_to_guests(batch)))) {
      evident[batch.host] = false;
    }
  }
  return evident;
}

}  // namespace

OutcomeReader::Contents OutcomeReader::contents_of(std::uint32_t segment) {
  const ReportUnion::Segment found = reports_.of_segment(segment, damage_.unreadable_stores);
  Contents contents{.lost = found.lost, .is_damaged = found.is_mislisted || !found.lost.empty()};
  for (const Report& report : found.reports) {
    refuse_if_newer(report);
    try {
      std::visit([&](auto claim) { contents.claims.add(std::move(claim)); }, unseal(report));
      if (report.key.host < kFirstTowerWriter) contents.claims.formats.insert(format_of(report));
    } catch (const BadInput& refusal) {
      refuse(refusal.what());
    }
  }
  return contents;
}

OutcomeReader::OutcomeReader(const RunDirectory& run)
    : settings_(run.settings()),
      written_off_(run.written_off()),
      reports_(run, damage_.unreadable_stores) {
  Contents records = contents_of(kIncarnationRecord);
  Contents readings = contents_of(kFirstReading);
  records.claims.readings = std::move(readings.claims.readings);
  records_damaged_ = records.is_damaged || readings.is_damaged || reports_.may_lack_any();
  const Holdings& holdings = reports_.holdings();
  end_.emplace(
      settings_.scenario, holdings, records.claims.incarnations, [this](std::uint32_t segment) {
        return std::ranges::any_of(peek(segment).claims.batches,
                                   [](const Batch& batch) { return !batch.plans_heard.empty(); });
      });
  rulings_.emplace(settings_, holdings, records.claims, [this](std::uint32_t segment) {
    Contents contents = peek(segment);
    inquest_damaged_ = inquest_damaged_ || contents.is_damaged;
    return contents.is_damaged ? SegmentClaims() : std::move(contents.claims);
  });
}

SegmentOutcomes OutcomeReader::read(std::uint32_t segment) {
  if (end_->never_aired(segment)) {
    return {.segment = segment, .hosts = std::vector<HostOutcomes>(settings_.hosts)};
  }
  Contents contents = contents_of(segment);
  std::vector<Batch>& batches = contents.claims.batches;
  std::erase_if(batches, [&](const Batch& batch) {
    if (fits(batch, settings_)) return false;
    refuse("a batch does not fit the run's hosts, phones, layers or slots");
    return true;
  });
  const auto writer = [](const Batch& batch) {
    return std::tuple(batch.host, batch.incarnation, batch.is_draft);
  };
  if (std::ranges::adjacent_find(batches, {}, writer) != batches.end()) {
    damage_.conflicting_segments.add(Range::only(segment));
  }

  bool lacks_evidence = records_damaged_ || contents.is_damaged;
  const auto consult = [&](std::uint32_t other) {
    Contents others = peek(other);
    lacks_evidence = lacks_evidence || others.is_damaged;
    return std::move(others.claims);
  };

  SegmentOutcomes outcomes = rulings_->on(segment, std::move(contents.claims), consult);
  std::vector<bool> evident;
  if (lacks_evidence) evident = self_evident(sealed_batches_of(segment), settings_);
  for (std::uint32_t index = 0; index < settings_.hosts; ++index) {
    HostOutcomes& host = outcomes.hosts[index];
    const bool is_given_up = host.doubt != Doubt::kNone && written_off_.contains(index);
    if (lacks_evidence && (!evident[index] || contents.lost.contains(index))) {
      host = {.slowest_resume = host.slowest_resume};
    } else if (host.is_lost && (is_given_up || inquest_damaged_)) {
      host.unreport_gap();
    }
    host.is_known_unharmed =
        host.is_wholly_reported() &&
        std::ranges::all_of(host.seats, [](Outcome outcome) { return is_unharmed(outcome); });
  }
  return outcomes;
}

std::vector<Batch> OutcomeReader::batches_of(std::uint32_t segment) {
  if (end_->never_aired(segment)) return {};
  std::vector<Batch> batches = sealed_batches_of(segment);
  rulings_->previews().add_to(batches, segment);
  return batches;
}

std::vector<Batch> OutcomeReader::sealed_batches_of(std::uint32_t segment) {
  std::vector<Batch> batches = peek(segment).claims.batches;
  std::erase_if(batches, [&](const Batch& batch) { return !fits(batch, settings_); });
  return batches;
}

// The segment's damage is counted when it is read for its own sake.
OutcomeReader::Contents OutcomeReader::peek(std::uint32_t segment) {
  const Damage before = damage_;
  Contents contents = contents_of(segment);
  damage_ = before;
  return contents;
}

void OutcomeReader::refuse(const std::string& why) {
  if (damage_.refused_reports++ == 0) damage_.first_refusal = why;
}

}  // namespace layercast::inline results
