#include "results/evidence/absences.h"

#include <algorithm>

#include "results/evidence/edges_of_cuts.h"
#include "results/evidence/slow_resumes.h"

namespace layercast::inline results {

Absences::Absences(const RunSettings& settings, const Holdings& holdings,
                   std::span<const Incarnation> records, std::span<const HostReading> readings)
    : settings_(settings),
      gaps_(find_gaps(settings, holdings, records)),
      accounted_(segments_accounted_for(settings, holdings, records)),
      forgotten_of_hosts_(find_forgotten(holdings, records).of_hosts),
      slow_resumes_(find_slow_resumes(settings, holdings, records)),
      clocks_(settings, holdings, records, readings) {
  const bool weighs_lost_hosts = format_of_run(records) > kFormatOf06;
  for (const Gaps& gaps : gaps_) {
    failed_.add(gaps.failed);
    down_.add(gaps.down);
    down_.add(gaps.in_doubt);
    down_.add(gaps.unfed);
    down_.add(gaps.unwatched);
    down_.add(gaps.after_a_copy);
    down_.add(gaps.unsealed);
    if (weighs_lost_hosts) down_.add(gaps.unreported);
  }
  for (const Incarnation& record : records) {
    if (record.previous) reached_the_dead_.add(record.previous->fed);
  }
  for (const auto& [writer, held] : holdings) {
    const RangeSet segments = held.shared_with(RangeSet({0, settings.scenario.segments}));
    if (segments.empty()) continue;
    recorded_ = std::max<std::uint32_t>(recorded_, segments.ranges().back().end);
  }
}

WhileDown Absences::weigh(std::uint32_t segment, std::span<Batch> batches,
                          const Towers& towers) const {
  for (Batch& batch : batches) clocks_.note_freeze(batch);
  const auto word_of = [&](std::uint32_t one) {
    TowersWord said = towers(one);
    if (forgotten_of_hosts_.contains(one)) said.storing = said.storing_for_towers;
    return said;
  };
  TowersWord word = word_of(segment);
  word.reached_a_host = reached_the_dead_.contains(segment);
  word.lacks_a_host = down_.contains(segment) || failed_.contains(segment);
  word.is_complete = accounted_.contains(segment);
  const auto is_confirmed = [this](const Batch& batch) { return clocks_.is_confirmed(batch); };
  if (down_.contains(segment) || !std::ranges::all_of(batches, is_confirmed)) {
    const std::uint32_t later = witness_of_batches(settings_, segment);
    TowersWord when_due = word_of(std::min(later + 1, std::max(recorded_, 1U)) - 1);
    word.storing_when_due = when_due.storing != 0;
    // A cut that had only just begun does not show in the batch itself.
    word.deaf_hosts.merge(when_due.deaf_hosts);
  }
  doubt_edges_of_cuts(settings_, batches, towers);
  const WhileDown while_down = attribute_missing_slots(batches, word, settings_.scenario.budget);
  for (Batch& batch : batches) {
    const bool is_cut_off = word.format > kFormatOf06
                                ? (clocks_.collectors_silent_after(batch) & word.collectors) != 0
                                : word.collectors != 0 && word.deaf_hosts.contains(batch.host);
    clocks_.demand_confirmation(batch, is_cut_off, batches);
  }
  return while_down;
}

}  // namespace layercast::inline results
