#include "results/verdict/verdict.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <set>

#include "core/scenario/moves.h"
#include "os/machine.h"
#include "results/format/lead.h"
#include "results/verdict/omissions.h"
#include "results/verdict/ruling.h"
#include "results/verdict/words.h"

namespace layercast::inline results {
namespace {

// Gathers what the verdict needs beside the counts.
class Evidence {
 public:
  Evidence(const RunDirectory& run, Verdict& verdict)
      : run_(run),
        written_off_(run.written_off()),
        verdict_(verdict),
        shed_(run.settings().scenario.groups.size()) {}

  void add(const SegmentOutcomes& outcomes, const std::optional<Plan>& plan, bool is_unfinished) {
    const Range segment = Range::only(outcomes.segment);
    std::set<PlanDigest> plans = outcomes.plans_heard;
    if (plan) {
      plans.insert(digest(*plan));
      add_plan(*plan);
    } else if (!plans.empty()) {
      verdict_.no_stored_plan.add(segment);
      verdict_.lacks_plans |= !outcomes.of_earlier_release;
    }
    if (plans.size() > 1) verdict_.two_plans.add(segment);
    if (outcomes.has_differing_decodes) verdict_.differing_decodes.add(segment);

    const PhoneAssignment assignment = run_.settings().assignment();
    bool all_absent = true;
    for (std::uint32_t index = 0; index < assignment.hosts; ++index) {
      const HostOutcomes& host = outcomes.hosts[index];
      const bool is_reported =
          (host.is_wholly_reported() && !host.is_awaited) || assignment.seats(index) == 0;
      all_absent =
          all_absent && is_reported &&
          std::ranges::find(host.seats, Absence::kPresent, &Outcome::absent) == host.seats.end();
      if (!is_reported && (is_unfinished || !written_off_.contains(index))) {
        verdict_.unreported[index].add(segment);
        verdict_.unreported_phones[index] =
            assignment.seats(index) -
            std::count(host.unreported.begin(), host.unreported.end(), false);
      }
      add_stand_ins(index, host, segment);
      if (host.is_lost) verdict_.gone[index].add(segment);
      if (host.doubt != Doubt::kNone) verdict_.doubts[host.doubt][index].add(segment);
      if (host.slowest_resume > verdict_.slowest_resume) {
        verdict_.slowest_resume = host.slowest_resume;
        verdict_.slowest_host = index;
      }
    }
    if (all_absent) verdict_.nobody_present.add(segment);
  }

  const std::set<std::uint32_t>& written_off() const { return written_off_; }

  std::vector<Shedding> shed() const {
    std::vector<Shedding> groups;
    for (const RangeSet& segments : shed_)
      groups.push_back({{segments.ranges().begin(), segments.ranges().end()}});
    return groups;
  }

 private:
  void add_stand_ins(std::uint32_t home, const HostOutcomes& outcomes, Range segment) {
    for (const auto& [host, seats] : outcomes.counted.stood_in_for(home)) {
      StoodIn& stood_in = verdict_.stand_ins[home][host];
      stood_in.segments.add(segment);
      stood_in.outcomes += seats;
      verdict_.stood_in += seats;
    }
  }

  void add_plan(const Plan& plan) {
    const SentLayers sent(run_.settings().scenario.video, plan.allocation);
    for (std::size_t group = 0; group < shed_.size(); ++group) {
      if (sent.is_shed(run_.settings().scenario.groups[group]))
        shed_[group].add(Range::only(plan.segment));
    }

    ++verdict_.stored_plans;
    verdict_.packets.resize(plan.allocation.layers.size());
    for (std::size_t layer = 0; layer < verdict_.packets.size(); ++layer)
      verdict_.packets[layer] += plan.allocation.layers[layer].packets;

    std::optional<Plan>& fullest = verdict_.fullest_plan;
    if (!fullest ||
        source_packets_in(plan.allocation.layers) > source_packets_in(fullest->allocation.layers)) {
      fullest = plan;
    }

    const Scenario& scenario = run_.settings().scenario;
    if (plan.predicted.size() != scenario.groups.size()) return;
    std::vector<double>& mean = verdict_.predicted;
    mean.resize(plan.predicted.size());
    predicted_outcomes_.resize(mean.size());
    for (std::size_t group = 0; group < mean.size(); ++group) {
      const double phones =
          phone_segments(scenario, scenario.groups[group], Range::only(plan.segment));
      const double all = predicted_outcomes_[group] += phones;
      mean[group] += (plan.predicted[group] - mean[group]) * (all > 0 ? phones / all : 1);
    }
  }

  const RunDirectory& run_;
  std::set<std::uint32_t> written_off_;
  Verdict& verdict_;
  std::vector<RangeSet> shed_;
  std::vector<double> predicted_outcomes_;
};

}  // namespace

std::string_view name_of(Ruling ruling) {
  constexpr std::array kNames{"kept", "broken", "incomplete"};
  return kNames.at(static_cast<std::size_t>(ruling));
}

std::string Verdict::headline() const {
  constexpr double kMuchAbsence = 0.1;
  std::vector<std::string> warnings;
  if (totals.absent_share() > kMuchAbsence) {
    warnings.push_back(percent(totals.absent_share()) + " of the outcomes were absent");
  }
  // Nothing then tells the hosts' faults from the back end's.
  if (ruling == Ruling::kKept && !nobody_present.empty()) {
    warnings.push_back("nobody was present for " + describe(nobody_present, "segment"));
  }
  if (!untried.empty()) warnings.push_back(untried);
  if (warnings.empty()) return std::string(name_of(ruling));
  return fmt::format("{}, {} {}", name_of(ruling), ruling == Ruling::kKept ? "but" : "and",
                     fmt::join(warnings, ", and "));
}

std::optional<double> Verdict::replayed_share(std::size_t group) const {
  const Counts& judged = totals.groups[group].judged;
  if (replayed.empty() || judged.lacks_target) return std::nullopt;
  return share_of(judged.reached + replayed[group].reached, judged.present() + judged.absent);
}

double Verdict::cpu_seconds() const {
  return log.cpu_seconds.value_or(to_seconds(totals.measurements.cpu_time));
}

static void count_unconfirmed_hits(const SegmentOutcomes& outcomes, const Bands& bands,
                                   std::span<std::uint64_t> by_group) {
  for (std::uint32_t index = 0; index < outcomes.hosts.size(); ++index) {
    const HostOutcomes& host = outcomes.hosts[index];
    for (const Range seats : host.unconfirmed_hits.ranges()) {
      for (auto seat = static_cast<std::uint32_t>(seats.begin); seat < seats.end; ++seat) {
        const Band& band = bands.of_seat(index, seat);
        if (band.needs > 0 && host.seats[seat].cause == Cause::kInDoubt) ++by_group[band.group];
      }
    }
  }
}

static ModeMix mix_of(const RunDirectory& run, std::uint32_t segments) {
  ModeMix mix;
  if (run.settings().scenario.modes.empty()) return mix;
  for (std::uint32_t segment = 0; segment < segments; ++segment) {
    if (const std::optional<Plan> plan = run.plan(segment)) mix.add(plan->allocation);
  }
  return mix;
}

// With the segments that were still under way then. One host may have sealed the first of those.
static RangeSet segments_cut_short(const RunSettings& settings, const ReadAhead& reader,
                                   const RunLog& log) {
  // Towers are ahead of the air, and a batch takes a moment to arrive.
  constexpr Duration kUnderWay = kLead + std::chrono::seconds(1);
  const Scenario& scenario = settings.scenario;
  const std::uint32_t aired = reader.segments_aired();
  const std::uint32_t reported = reader.segments_reported();
  // Under its own rules, such a run can have rows after its last report.
  if (reader.supervisors().is_of_earlier_release) return {};
  // In a run's last seconds the towers have finished, and only the log tells.
  if (settings.simulated || (log.was_cut_short ? reported : aired) >= scenario.segments) return {};
  const Duration end = scenario.start_of(aired);
  std::uint32_t first = std::max(reported, 1U) - 1;
  while (scenario.deadline_of(first) + kUnderWay < end) ++first;
  return RangeSet({first, scenario.segments});
}

// Only a final record shows that nobody lifted a fault. One that it has lasted is made by the last
// block, and collectors can lose what follows that without any node noticing. So it will do only
// beside the operator's log, or in an earlier release's run.
static std::set<std::string> faults_perhaps_lifted(const Scenario& scenario, const Verdict& verdict,
                                                   const SupervisorsWord& supervisors) {
  std::set<std::string> nodes;
  const RangeSet& forgotten = supervisors.may_be_lost;
  const bool needs_final = supervisors.has_final_records && !verdict.knows_restarts;
  const std::uint32_t last = scenario.segments - 1;
  for (std::uint32_t index = 0; index < scenario.faults.size(); ++index) {
    const Fault& fault = scenario.faults[index];
    if (fault.for_s <= 0 || fault.at_s >= to_seconds(scenario.deadline_of(last))) continue;
    if (supervisors.is_final(index)) continue;
    const auto record = verdict.log.faults.find(index);
    const bool has_lasted = record != verdict.log.faults.end() && record->second.has_lasted;
    const bool outlasts_blocks =
        fault.at_s + fault.for_s > to_seconds(scenario.times().block_end(last));
    // The operator's log can show that it never struck.
    const bool never_struck = record == verdict.log.faults.end() && verdict.knows_restarts;
    const bool is_cleared = has_lasted
                                ? !outlasts_blocks || !(needs_final || forgotten.contains(last))
                                : forgotten.empty() || never_struck;
    if (!is_cleared) nodes.insert(fault.node);
  }
  return nodes;
}

static void weigh_excuses(const Scenario& scenario, std::optional<Replays>& replays,
                          Verdict& verdict) {
  verdict.needs_excuses = std::ranges::any_of(verdict.totals.groups, [&](const GroupTally& group) {
    return group.judged.share_of_scheduled().value_or(1) < scenario.promise;
  });
  if (!verdict.needs_excuses || !replays) return;
  const std::vector<ReplayCounts>& counts = replays->settle();
  if (std::ranges::any_of(counts, &ReplayCounts::outcomes)) verdict.replayed = counts;
}

Verdict compute_verdict(const RunDirectory& run, Extent extent, const Progress& progress) {
  const RunSettings& settings = run.settings();
  Verdict verdict;
  try {
    verdict.log = run.log();
  } catch (const BadInput& damage) {
    verdict.log_damage = damage.what();
  }
  verdict.knows_restarts = settings.simulated || (run.has_log() && verdict.log_damage.empty());
  const bool was_partly_copied = run.is_partly_copied();
  ReadAhead reader(run, extent);
  if (!settings.simulated) verdict.format = reader.format();
  const SupervisorsWord& supervisors = reader.supervisors();
  for (const FaultRecord& record : supervisors.faults) {
    verdict.log.add(settings.scenario.faults, record);
  }
  const bool reaches_the_end =
      reader.end().is_early() || reader.segments_aired() >= settings.scenario.segments;
  verdict.knows_faults =
      verdict.knows_restarts || (supervisors.tells_of_every_fault && reaches_the_end);
  verdict.cut_short = segments_cut_short(settings, reader, verdict.log);
  verdict.cut_short.add(reader.end().unfinished());
  Evidence evidence(run, verdict);
  const ModeMix mix = mix_of(run, reader.segments());
  Bands bands(settings, mix);
  const auto threads = static_cast<std::uint32_t>(std::ceil(this_machine().cores));
  Tally tally(settings, bands, evidence.written_off(), extent == Extent::kWholeRun ? threads : 1);
  FaultCosts faults(settings, bands, verdict.log.events, evidence.written_off(), extent,
                    reader.segments_aired(), verdict.format.value_or(kReportFormat));
  std::optional<Replays> replays;
  if (extent == Extent::kWholeRun && verdict.format > kFormatOf07) {
    replays.emplace(run, bands, ReplayEffort{.threads = threads, .progress = progress});
  }

  verdict.unconfirmed_hits.resize(settings.scenario.groups.size());
  const std::uint32_t segments = reader.segments(), reported = reader.segments_reported();
  for (std::uint32_t segment = 0; segment < segments; ++segment) {
    const SegmentOutcomes outcomes = reader.next();
    const std::optional<Plan> plan = run.plan(segment);
    const SentLayers sent =
        plan ? SentLayers(run.settings().scenario.video, plan->allocation) : SentLayers();
    bands.turn_to(segment);
    const bool is_unfinished = reader.end().unfinished().contains(segment);
    tally.add(outcomes, sent, is_unfinished);
    if (plan) tally.add_plan(*plan);
    if (!settings.simulated) {
      const bool was_cut_short = verdict.cut_short.contains(segment);
      // If no host at all got as far, the run's end cost that segment, and no fault did.
      const bool is_unplayed = was_cut_short && settings.hosts > 1 && reported > 0 &&
                               segment >= reported && evidence.written_off().empty();
      faults.add(outcomes, sent, was_cut_short, is_unfinished || is_unplayed);
    }
    evidence.add(outcomes, plan, is_unfinished);
    count_unconfirmed_hits(outcomes, bands, verdict.unconfirmed_hits);
    if (replays) replays->add(outcomes, plan);
    progress("Judging segments", segment + 1, segments);
  }

  verdict.totals = tally.totals();
  weigh_excuses(settings.scenario, replays, verdict);
  verdict.shed = evidence.shed();
  verdict.worst = find_worst_phones(settings.scenario, tally.histories(), mix);
  verdict.fault_costs = faults.costs();
  verdict.unexplained = faults.unexplained();
  verdict.damage = reader.damage();
  verdict.faults_lifted_at = supervisors.lifted_at;
  if (extent == Extent::kWholeRun) {
    verdict.faults_perhaps_lifted_at =
        faults_perhaps_lifted(settings.scenario, verdict, supervisors);
    verdict.is_partly_copied = was_partly_copied || run.is_partly_copied();
    verdict.unwitnessed = reader.unwitnessed();
    for (const std::uint32_t host : evidence.written_off()) verdict.unwitnessed.erase(host);
  }
  verdict.lacks_plans &= extent == Extent::kWholeRun;
  rule(settings, verdict);
  add_omissions(settings, verdict);
  return verdict;
}

}  // namespace layercast::inline results
