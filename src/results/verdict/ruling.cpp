#include "results/verdict/ruling.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <utility>

#include "core/base/bytes.h"
#include "core/scenario/file/trace_spots.h"
#include "core/scenario/moves.h"
#include "results/verdict/missing_results.h"
#include "results/verdict/shedding.h"
#include "results/verdict/trimming.h"
#include "results/verdict/words.h"

namespace layercast::inline results {
namespace {

using Sentences = std::vector<std::string>;

constexpr std::size_t kHostsListed = 5;

Sentences two_plans(const RunSettings& /*settings*/, const Verdict& verdict) {
  if (verdict.two_plans.empty()) return {};
  return {
      fmt::format("There was more than one plan for {}.", describe(verdict.two_plans, "segment"))};
}

Sentences conflicts(const RunSettings& /*settings*/, const Verdict& verdict) {
  if (verdict.damage.conflicting_segments.empty()) return {};
  return {fmt::format("The stores hold different batches under one key for {}.",
                      describe(verdict.damage.conflicting_segments, "segment"))};
}

Sentences differing_decodes(const RunSettings& /*settings*/, const Verdict& verdict) {
  if (verdict.differing_decodes.empty()) return {};
  return {fmt::format("Two hosts decoded the same phone in time, and got different layers, in {}.",
                      describe(verdict.differing_decodes, "segment"))};
}

Sentences slow_resume(const RunSettings& /*settings*/, const Verdict& verdict) {
  if (verdict.slowest_resume <= kResumeSegments) return {};
  return {fmt::format("A process of {} took {} segments to resume, and {} are allowed.",
                      host_name(verdict.slowest_host), verdict.slowest_resume, kResumeSegments)};
}

std::map<std::uint32_t, RangeSet> owed_by_hosts(const Verdict& verdict) {
  std::map<std::uint32_t, RangeSet> owed;
  for (const auto& [host, segments] : verdict.unreported) {
    if (RangeSet own = segments.without(verdict.cut_short); !own.empty())
      owed[host] = std::move(own);
  }
  return owed;
}

Sentences silent_hosts(const RunSettings& settings, const Verdict& verdict) {
  if (verdict.unreported.empty()) return {};
  const std::string outcomes = counted(verdict.totals.all.unreported, "outcome");
  if (settings.simulated) {
    return {fmt::format("The simulation did not finish: it lacks {}, of {}.", outcomes,
                        describe(verdict.unreported.begin()->second, "segment"))};
  }
  Sentences found;
  const std::map<std::uint32_t, RangeSet> owed = owed_by_hosts(verdict);
  for (const auto& [host, segments] : owed) {
    if (found.size() == kHostsListed) {
      found.push_back(
          fmt::format("The same goes for {}.", counted(owed.size() - kHostsListed, "more host")));
      break;
    }
    found.push_back(
        fmt::format("{} has not reported {}.", host_name(host), describe(segments, "segment")));
  }
  if (const RangeSet end = missing_end(verdict); !end.empty()) {
    found.push_back(
        fmt::format("The run was cut short, or its end has not been fetched: it lacks {}.",
                    describe(end, "segment")));
  }
  return found;
}

Sentences partial_copy(const RunSettings& /*settings*/, const Verdict& verdict) {
  if (!verdict.is_partly_copied || !verdict.unreported.empty()) return {};
  return {"The fetch of its reports has not ended. `report --cluster` fetches the rest."};
}

std::uint64_t misses_in_doubt(const Counts& counts) {
  return counts.misses.by_cause[static_cast<std::size_t>(Cause::kInDoubt)];
}

// Of a group's misses in doubt, at most so many may have been on time by a clock that nobody
// confirmed. Earlier releases went by whole hosts.
std::uint64_t most_unconfirmed(const RunSettings& settings, std::size_t index,
                               const Verdict& verdict) {
  if (verdict.format > kFormatOfFirstStandIns) return verdict.unconfirmed_hits.at(index);
  const Group& group = settings.scenario.groups[index];
  const auto found = verdict.doubts.find(Doubt::kClock);
  if (found == verdict.doubts.end()) return 0;
  std::uint64_t outcomes = 0;
  for (const auto& [host, segments] : found->second) {
    outcomes += segments.count() * settings.assignment().most_among(group.phones, host);
  }
  return outcomes;
}

// The groups that fall short only by their misses in doubt, or else all others that fall short.
Sentences shortfalls(const RunSettings& settings, const Verdict& verdict, bool by_doubt) {
  const Scenario& scenario = settings.scenario;
  Sentences found;
  for (std::size_t index = 0; index < scenario.groups.size(); ++index) {
    const Group& group = scenario.groups[index];
    const Counts& counts = verdict.totals.groups[index].judged;
    if (counts.share().value_or(1) >= scenario.promise) continue;
    // At best the phones were absent, or else on time by a clock that nobody confirmed.
    const std::uint64_t doubts = misses_in_doubt(counts);
    const std::uint64_t on_time = std::min(doubts, most_unconfirmed(settings, index, verdict));
    const bool of_clocks = on_time > 0;
    const std::optional<double> best =
        share_of(counts.reached + on_time, counts.present() - (doubts - on_time));
    if (by_doubt != (best.value_or(1) >= scenario.promise)) continue;
    found.push_back(fmt::format(
        "{} reached {} {} in {} of {} ({}), below the promised {}{}.", group.name,
        scenario.video.noun(), group.target_layer, with_commas(counts.reached),
        counted(counts.present(), "outcome"), percent(*counts.share()),
        exact_percent(scenario.promise),
        by_doubt
            ? fmt::format(", but it may have been {} {} of them",
                          of_clocks ? "on time or absent in" : "absent from", with_commas(doubts))
            : ""));
  }
  return found;
}

Sentences short_groups(const RunSettings& settings, const Verdict& verdict) {
  return shortfalls(settings, verdict, false);
}

std::string_view lacking_witness(Doubt doubt) {
  switch (doubt) {
    case Doubt::kMemory:
      return "the machine ran out of memory, and the kernel does not say whom it killed";
    case Doubt::kPauseOutOfTurn:
      return "the phones stood still, but no pause is proven in their turn";
    case Doubt::kPartlyAway:
      return "the host was away for only part of the time in which its slots could have come";
    case Doubt::kRackOrUplink:
      return "the hosts heard only each other, and no other host shows that the feed worked";
    case Doubt::kFailedFeed:
      return "the host was killed or started while its feed had failed";
    case Doubt::kNoParent:
      return "the host's batches were reaching no collector, and a parent that knew how far it got "
             "died, or else the collectors in reach have lost reports";
    case Doubt::kCopy:
      return "the host came back on a copy of its directory, and may have played on since that";
    case Doubt::kNoCollector:
      return "no collector is known to have been there to hear from the host";
    case Doubt::kNoTower:
      return "no host got the block, and no tower's record says whether it was on air";
    case Doubt::kNoHost:
      return "a tower sent the block, but no host got it, not even those that listened";
    case Doubt::kClock:
      return "neither the operator nor a tower confirmed the host's clock after the decodes";
    case Doubt::kLostHost:
      return "the host was lost with its last reports, and may still have been there";
    case Doubt::kCollectorsApart:
      return "the host may have been cut off together with all three collectors";
    case Doubt::kUnsealed:
      return "some phone was not done, and the host died before it had recorded which";
    case Doubt::kNone:
      break;
  }
  return {};
}

std::string places(const std::map<std::uint32_t, RangeSet>& segments_by_host) {
  Sentences parts;
  for (const auto& [host, segments] : segments_by_host) {
    if (parts.size() == kHostsListed) {
      parts.push_back(counted(segments_by_host.size() - kHostsListed, "more host"));
      break;
    }
    parts.push_back(fmt::format("{} in {}", host_name(host), describe(segments, "segment")));
  }
  return fmt::format("{}", fmt::join(parts, "; "));
}

Sentences doubtful_groups(const RunSettings& settings, const Verdict& verdict) {
  Sentences found = shortfalls(settings, verdict, true);
  if (found.empty()) return found;
  for (const auto& [doubt, hosts] : verdict.doubts) {
    found.push_back(fmt::format("In doubt, since {}: {}.", lacking_witness(doubt), places(hosts)));
  }
  return found;
}

// It is said only if nothing else keeps the run from being kept.
Sentences silent_towers(const RunSettings& /*settings*/, const Verdict& verdict) {
  if (verdict.unwitnessed.empty() || !verdict.reasons.empty()) return {};
  return {
      fmt::format("No tower has reported the time in which a host was away, and may have hung: {}.",
                  places(verdict.unwitnessed))};
}

Sentences unseen_groups(const RunSettings& settings, const Verdict& verdict) {
  Sentences found;
  for (std::size_t index = 0; index < settings.scenario.groups.size(); ++index) {
    const Group& group = settings.scenario.groups[index];
    const GroupTally& tally = verdict.totals.groups[index];
    if (tally.judged.absent > 0 && tally.judged.present() == 0) {
      found.push_back(group.name + " was never present.");
    } else if (tally.judged_phones() + tally.judged_visitors() == 0 && group.target_layer > 0 &&
               !settings.keeps_unjudged_groups) {
      found.push_back(group.name + " needs more phones, for one to be within its coverage.");
    }
  }
  return found;
}

// The radio alone would have kept those groups short. Whether the phones were absent is not sure.
Sentences flattered_groups(const RunSettings& settings, const Verdict& verdict) {
  const Scenario& scenario = settings.scenario;
  Sentences found;
  for (std::size_t index = 0; index < verdict.replayed.size(); ++index) {
    const std::optional<double> share = verdict.totals.groups[index].judged.share();
    const std::optional<double> replayed = verdict.replayed_share(index);
    if (share < scenario.promise || replayed >= scenario.promise) continue;
    const ReplayCounts& counts = verdict.replayed[index];
    found.push_back(fmt::format(
        "{} reached {} {} in {} while present, but in only {} with its {} decoded afterwards, "
        "below the promised {}.",
        scenario.groups[index].name, scenario.video.noun(), scenario.groups[index].target_layer,
        shown(share), shown(replayed), counted(counts.outcomes, "absent or doubtful outcome"),
        exact_percent(scenario.promise)));
    if (counts.unplanned > 0) {
      found.back() += fmt::format(" For lack of a stored plan, {} of them count as misses.",
                                  with_commas(counts.unplanned));
    }
  }
  return found;
}

Sentences lifted_faults(const RunSettings& /*settings*/, const Verdict& verdict) {
  if (!verdict.faults_lifted_at.empty()) {
    return {fmt::format("Another command lifted the faults of {} before their time.",
                        fmt::join(verdict.faults_lifted_at, ", "))};
  }
  if (verdict.faults_perhaps_lifted_at.empty()) return {};
  return {fmt::format(
      "Nothing here shows that the faults of {} were not lifted before their time: that word is "
      "lost, or has yet to come. The directory of `run` may show it.",
      fmt::join(verdict.faults_perhaps_lifted_at, ", "))};
}

std::string unchecked_plans(const Verdict& verdict) {
  return fmt::format("No stored plan could be compared with what was heard of {}.",
                     describe(verdict.no_stored_plan, "segment"));
}

Sentences lacking_plans(const RunSettings& /*settings*/, const Verdict& verdict) {
  if (!verdict.lacks_plans) return {};
  return {unchecked_plans(verdict)};
}

void note_on_group(const Scenario& scenario, const Group& group, const GroupTally& tally,
                   Sentences& notes) {
  if (tally.judged_phones() + tally.judged_visitors() == 0) {
    notes.push_back(group.name + " has no phone to judge within its coverage.");
  }
  const auto* replay = std::get_if<TraceReplay>(&group.loss.process);
  if (replay == nullptr) return;
  // Runs of 0.2.0 did not store it.
  if (const std::string& source = replay->spots.back()->source(); !source.empty()) {
    const std::size_t others = replay->spots.size() - 1;
    notes.push_back(fmt::format("{} replays {}{}.", group.name, source,
                                others > 0 ? ", and " + counted(others, "better spot") : ""));
  }
  if (group.target_layer == 0) return;
  if (const auto too_short = shortfall(*replay, scenario.segment_ms, scenario.promise)) {
    notes.push_back(fmt::format("{}: {}", group.name, *too_short));
  }
}

// One for all streams of a [[move]].
void note_on_moves(const Scenario& scenario, Sentences& notes) {
  const Itinerary itinerary(scenario);
  std::string last;
  std::uint64_t phones = 0;
  for (const Stay& stay : itinerary.stays()) {
    const std::string way = fmt::format(
        "from {} to {} for {}", scenario.groups[stay.from].place_name(),
        scenario.groups[stay.to].place_name(), describe(RangeSet(stay.segments), "segment"));
    if (std::exchange(last, way) != way) {
      notes.emplace_back();
      phones = 0;
    }
    phones += stay.phones.count();
    notes.back() = fmt::format("{} went {}, and counted there.", counted(phones, "phone"), way);
  }
}

Sentences notes_on(const RunSettings& settings, const Verdict& verdict) {
  const Scenario& scenario = settings.scenario;
  Sentences notes;
  if (settings.simulated) notes.emplace_back("A simulation has no clock, and judges no deadlines.");
  if (scenario.assumption == Assumption::kIndependent) {
    notes.emplace_back("The plans assumed that there are no bursts.");
  } else if (scenario.assumption == Assumption::kFrozen) {
    notes.emplace_back("The plans were frozen: they are for the channels in the scenario's file.");
  }
  if (const auto note = shedding_note(scenario, verdict.shed)) notes.push_back(*note);
  if (const auto note = trimming_note(scenario)) notes.push_back(*note);
  note_on_moves(scenario, notes);
  for (std::size_t index = 0; index < scenario.groups.size(); ++index) {
    note_on_group(scenario, scenario.groups[index], verdict.totals.groups[index], notes);
  }
  if (!owed_by_hosts(verdict).empty() && verdict.totals.all.unreported == 0) {
    notes.emplace_back(
        "Stand-ins played those phones, but a late decode at home would count first. "
        "`layercast report DIR --write-off HOST` does without that host's word.");
  } else if (!settings.simulated && !owed_by_hosts(verdict).empty()) {
    notes.push_back(
        fmt::format("Unreported: {}. `layercast report DIR --write-off HOST` counts a host's as "
                    "not reached, for good.",
                    counted(verdict.totals.all.unreported, "outcome")));
  }
  if (!verdict.gone.empty()) {
    notes.push_back(fmt::format(
        "Lost: {}. If a host returns with its disk, `report --cluster` fetches its own account.",
        places(verdict.gone)));
  }
  if (verdict.totals.all.written_off > 0) {
    notes.push_back(fmt::format("Written off, and counted as not reached: {}.",
                                counted(verdict.totals.all.written_off, "outcome")));
  }
  if (!verdict.no_stored_plan.empty() && !verdict.lacks_plans) {
    notes.push_back(unchecked_plans(verdict));
  }
  for (const std::string& failure : verdict.damage.unreadable_stores) {
    notes.push_back(fmt::format("A store was passed over: {}.", failure));
  }
  if (!verdict.log_damage.empty()) {
    notes.push_back(fmt::format("The faults, the nodes' restarts and the CPU time are unknown: {}.",
                                verdict.log_damage));
  }
  if (verdict.damage.refused_reports > 0) {
    notes.push_back(fmt::format("Passed over {}; the first because {}.",
                                counted(verdict.damage.refused_reports, "stored report"),
                                verdict.damage.first_refusal));
  }
  return notes;
}

struct Rule {
  const char* kind;
  Sentences (*reasons)(const RunSettings&, const Verdict&);
  Ruling ruling;
};

constexpr std::array kRules{Rule{"two_plans", two_plans, Ruling::kBroken},
                            Rule{"conflict", conflicts, Ruling::kBroken},
                            Rule{"conflict", differing_decodes, Ruling::kBroken},
                            Rule{"slow_resume", slow_resume, Ruling::kBroken},
                            Rule{"unreported", silent_hosts, Ruling::kIncomplete},
                            Rule{"unreported", partial_copy, Ruling::kIncomplete},
                            Rule{"short_group", short_groups, Ruling::kBroken},
                            Rule{"in_doubt", doubtful_groups, Ruling::kIncomplete},
                            Rule{"never_present", unseen_groups, Ruling::kIncomplete},
                            Rule{"no_stored_plan", lacking_plans, Ruling::kIncomplete},
                            Rule{"lifted_fault", lifted_faults, Ruling::kIncomplete},
                            Rule{"short_replay", flattered_groups, Ruling::kIncomplete},
                            Rule{"unreported", silent_towers, Ruling::kIncomplete}};

}  // namespace

void rule(const RunSettings& settings, Verdict& verdict) {
  verdict.ruling = Ruling::kKept;
  for (const Rule& next : kRules) {
    for (std::string& sentence : next.reasons(settings, verdict)) {
      if (verdict.reasons.empty()) verdict.ruling = next.ruling;
      verdict.reasons.push_back({next.kind, std::move(sentence)});
    }
  }
  verdict.notes = notes_on(settings, verdict);
}

}  // namespace layercast::inline results
