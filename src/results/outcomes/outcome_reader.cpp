#include "results/outcomes/outcome_reader.h"

#include <algorithm>

#include "core/base/error.h"
#include "results/evidence/format_1/witness_rule.h"
#include "results/evidence/format_2/cut_rule.h"
#include "results/evidence/format_3/excuse_rule.h"
#include "results/format/envelope.h"

namespace layercast::inline results {

namespace {

// The hosts whose outcomes are their own word alone: they had every slot, claim no excuse, and
// need no reading of their clock.
std::vector<bool> self_evident(std::span<const Batch> batches, std::uint32_t hosts) {
  std::vector<bool> evident(hosts);
  for (const Batch& batch : batches) evident[batch.host] = true;
  for (const Batch& batch : batches) {
    if (batch.needs_witnesses() || batch.unconfirmed) evident[batch.host] = false;
  }
  return evident;
}

}  // namespace

OutcomeReader::Contents OutcomeReader::contents_of(std::uint32_t segment) {
  const ReportUnion::Segment found = reports_.of_segment(segment, damage_.unreadable_stores);
  Contents contents{.lost = found.lost, .is_damaged = found.is_mislisted || !found.lost.empty()};
  for (const Report& report : found.reports) {
    try {
      auto content = unseal(report);
      if (report.key.host < kFirstTowerWriter) contents.formats.insert(format_of(report));
      if (auto* batch = std::get_if<Batch>(&content)) {
        contents.towers.add(*batch);
        contents.batches.push_back(std::move(*batch));
      } else if (const auto* record = std::get_if<SendRecord>(&content)) {
        contents.towers.add(*record);
      } else {
        contents.incarnations.push_back(std::get<Incarnation>(content));
      }
    } catch (const BadInput& refusal) {
      refuse(refusal.what());
    }
  }
  return contents;
}

OutcomeReader::OutcomeReader(const RunDirectory& run)
    : settings_(run.settings()), reports_(run, damage_.unreadable_stores) {
  const Holdings& holdings = reports_.holdings();
  const Contents records = contents_of(kIncarnationRecord);
  records_damaged_ = records.is_damaged || reports_.may_lack_any();
  absences_.emplace(settings_, holdings, records.incarnations);
  incarnations_formats_ = records.formats;

  RangeSet reported;
  for (const auto& [writer, held] : holdings) {
    if (writer.first < kFirstTowerWriter) reported.add(held);
  }
  reported = reported.shared_with(RangeSet({0, settings_.scenario.segments}));
  if (!reported.empty()) segments_reported_ = reported.ranges().back().end;
}

SegmentOutcomes OutcomeReader::read(std::uint32_t segment) {
  Contents contents = contents_of(segment);
  std::vector<Batch>& batches = contents.batches;
  std::erase_if(batches, [&](const Batch& batch) {
    if (fits(batch, settings_)) return false;
    refuse("a batch does not fit the run's hosts, phones, layers or slots");
    return true;
  });
  const auto writer = [](const Batch& batch) { return std::pair(batch.host, batch.incarnation); };
  if (std::ranges::adjacent_find(batches, {}, writer) != batches.end()) {
    damage_.conflicting_segments.add(Range::only(segment));
  }

  const std::vector<bool> evident = self_evident(batches, settings_.hosts);
  bool lacks_evidence = records_damaged_ || contents.is_damaged;
  const auto consult = [&](std::uint32_t other) {
    Contents others = peek(other);
    lacks_evidence = lacks_evidence || others.is_damaged;
    return others;
  };

  // A stored run is judged by the rule of the release that made it.
  std::set<int> formats = contents.formats.empty() ? incarnations_formats_ : contents.formats;
  formats.erase(formats.lower_bound(kOldestFormatOfTodaysRule), formats.end());
  const std::uint32_t budget = settings_.scenario.budget;
  WhileDown while_down;
  if (formats == std::set{1}) {
    apply_witness_rule(settings_.scenario, batches, [&](std::uint32_t later) {
      return consult(std::min(later, segments_reported_ - 1)).batches;
    });
  } else if (formats.contains(1) || formats.contains(2)) {
    apply_cut_rule(batches, contents.towers.sent, budget);
  } else if (formats.contains(3)) {
    while_down.outcome = apply_excuse_rule(batches, contents.towers, budget);
  } else {
    while_down = absences_->weigh(segment, batches, [&](std::uint32_t other) {
      return other == segment ? contents.towers : consult(other).towers;
    });
    // No node knows of it, so its run may have been replaced before then.
    if (segment >= absences_->segments_recorded() && while_down.doubt == Doubt::kNoTower) {
      return {.segment = segment, .hosts = std::vector<HostOutcomes>(settings_.hosts)};
    }
  }
  SegmentOutcomes outcomes =
      merge(settings_, segment, std::move(batches), absences_->gaps(), while_down);
  outcomes.of_earlier_release = !formats.empty();
  for (std::uint32_t host = 0; lacks_evidence && host < settings_.hosts; ++host) {
    if (!evident[host] || contents.lost.contains(host)) outcomes.hosts[host] = {};
  }
  for (const auto& [host, segments] : absences_->slow_resumes()) {
    outcomes.hosts[host].slowest_resume = std::max(outcomes.hosts[host].slowest_resume, segments);
  }
  return outcomes;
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
