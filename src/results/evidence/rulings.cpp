#include "results/evidence/rulings.h"

#include <algorithm>

#include "results/evidence/drafts.h"
#include "results/evidence/format_1/witness_rule.h"
#include "results/evidence/format_2/cut_rule.h"
#include "results/evidence/format_3/excuse_rule.h"
#include "results/outcomes/stand_ins.h"

namespace layercast::inline results {

Rulings::Rulings(const RunSettings& settings, const Holdings& holdings,
                 const SegmentClaims& records, const Consult& consult)
    : settings_(settings),
      supervisors_(holdings, records.incarnations),
      formats_(records.formats),
      absences_(settings, holdings, records.incarnations, records.readings),
      previews_(settings, records.incarnations) {
  if (!formats_.empty() && *formats_.begin() >= kFormatOf06) {
    lost_.emplace(settings, holdings, records.incarnations, absences_.gaps(),
                  [&](std::uint32_t segment) { return consult(segment).towers.sightings; });
  }
  if (!formats_.empty() && *formats_.begin() > kFormatOfFirstStandIns) {
    unwitnessed_ = unwitnessed_gaps(settings, holdings, records.incarnations);
  }
  const bool heeds_starts = format_of_run(records.incarnations) > kFormatOf06;
  for (const Incarnation& record : records.incarnations) {
    if (record.host < kFirstTowerWriter) continue;
    // One that starts after the run may have been restored since.
    if (heeds_starts && record.first_segment < settings.scenario.segments) {
      segments_come_ = std::max(segments_come_, record.first_segment);
    }
  }
  RangeSet reported;
  for (const auto& [writer, held] : holdings) {
    if (writer.first < kFirstTowerWriter) reported.add(held);
  }
  reported = reported.shared_with(RangeSet({0, settings.scenario.segments}));
  if (!reported.empty()) segments_reported_ = reported.ranges().back().end;
}

SegmentOutcomes Rulings::on(std::uint32_t segment, SegmentClaims claims,
                            const Consult& consult) const {
  std::set<int> earlier = claims.formats.empty() ? formats_ : claims.formats;
  const int format = earlier.empty() ? kReportFormat : *earlier.begin();
  earlier.erase(earlier.lower_bound(kOldestFormatOfTodaysRule), earlier.end());
  const std::uint32_t budget = settings_.scenario.budget;
  settle_drafts(claims.batches);
  absences_.clocks().expose_wrong_clocks(claims.batches);
  // Before the weighing, in which they would pass for hosts that listened in vain.
  const std::vector<Batch> false_gaps = extract_false_gaps(claims.batches);
  WhileDown while_down;
  if (earlier == std::set{1}) {
    apply_witness_rule(settings_.scenario, claims.batches, [&](std::uint32_t later) {
      return consult(std::min(later, segments_reported_ - 1)).batches;
    });
  } else if (earlier.contains(1) || earlier.contains(2)) {
    apply_cut_rule(claims.batches, claims.towers.sent, budget);
  } else if (earlier.contains(3)) {
    while_down.outcome = apply_excuse_rule(claims.batches, claims.towers, budget);
  } else {
    while_down = absences_.weigh(segment, claims.batches, [&](std::uint32_t other) {
      TowersWord word = other == segment ? claims.towers : consult(other).towers;
      word.format = format;
      return word;
    });
    // No node knows of it. Its run may have been replaced before then, or have gone on after the
    // backup from which the towers that deny it were restored.
    if (format > kFormatOf05 && segment >= segments_come_ &&
        (while_down.doubt == Doubt::kNoTower ||
         (format > kFormatOf06 && while_down.outcome.cause == Cause::kOffAir))) {
      return {.segment = segment, .hosts = std::vector<HostOutcomes>(settings_.hosts)};
    }
  }
  previews_.add_to(claims.batches, segment);
  const StandIns stand_ins(settings_.assignment(), claims.batches);
  SegmentOutcomes outcomes =
      merge(settings_, segment, std::move(claims.batches), absences_.gaps(), while_down);
  for (const Batch& batch : false_gaps) outcomes.add_figures_of(batch);
  if (lost_) add_lost_hosts(claims.towers.sightings, while_down, outcomes);
  stand_ins.apply(outcomes);
  outcomes.of_earlier_release = !earlier.empty();
  for (const auto& [host, segments] : absences_.slow_resumes()) {
    outcomes.hosts[host].slowest_resume = std::max(outcomes.hosts[host].slowest_resume, segments);
  }
  return outcomes;
}

void Rulings::add_lost_hosts(const Sightings& seen, WhileDown while_down,
                             SegmentOutcomes& outcomes) const {
  for (std::uint32_t index = 0; index < settings_.hosts; ++index) {
    HostOutcomes& host = outcomes.hosts[index];
    if (!host.seats.empty()) continue;
    const std::optional<WhileDown> ruled = lost_->rule(index, outcomes.segment, seen, while_down);
    host.is_awaited =
        (!ruled && lost_->may_have_played(index, outcomes.segment)) ||
        (seen.stood_in_for.contains(index) && lost_->may_lack_a_batch(index, outcomes.segment));
    if (!ruled) continue;
    host.seats.assign(settings_.assignment().seats(index), ruled->outcome);
    host.doubt = ruled->doubt;
    host.is_lost = true;
  }
}

}  // namespace layercast::inline results
