// Whether a run kept its promises, and all that shows it.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/progress.h"
#include "core/planner/report/peaks.h"
#include "results/format/host_name.h"
#include "results/outcomes/read_ahead.h"
#include "results/replay/replays.h"
#include "results/storage/run_directory.h"
#include "results/tally/fault_costs.h"
#include "results/tally/tally.h"
#include "results/tally/worst_phones.h"

namespace layercast::inline results {

enum class Ruling { kKept, kBroken, kIncomplete };

std::string_view name_of(Ruling ruling);

// Why a verdict is not kKept.
struct Reason {
  // Such as "short_group".
  std::string_view kind;
  std::string sentence;
};

// What counts of one stand-in's work for one home.
struct StoodIn {
  RangeSet segments;
  std::uint64_t outcomes = 0;
};

struct Verdict {
  Ruling ruling = Ruling::kIncomplete;
  std::vector<Reason> reasons;
  // What else its reader should know.
  std::vector<std::string> notes;
  // Such as "2 faults were not tried". Empty if all faults and events struck in full.
  std::string untried;

  // That of the hosts' reports. A simulation has none.
  std::optional<int> format;
  Totals totals;
  // Some group falls short unless its absent outcomes are left out, or falls short even so.
  bool needs_excuses = false;
  // For each group. Empty unless it needs them, and some outcomes were absent or in doubt. Nor has
  // a run any that is still on air, or that an earlier release played.
  std::vector<ReplayCounts> replayed;
  WorstPhones worst;
  // For each group, the mean over the stored plans. Empty if there are none.
  std::vector<double> predicted;
  // For each group, the segments whose stored plans do not send its target.
  std::vector<Shedding> shed;
  // The stored plan with the most source packets.
  std::optional<Plan> fullest_plan;
  std::uint32_t stored_plans = 0;
  // For each layer, in all of those together.
  std::vector<std::uint64_t> packets;

  // The segments that lack outcomes, for each host that is not written off.
  std::map<std::uint32_t, RangeSet> unreported;
  // For each of those hosts, how many phones the last such segment lacks.
  std::map<std::uint32_t, std::uint32_t> unreported_phones;
  // The end of a run whose towers' and hosts' reports all stop early. No host owes what it lacks.
  RangeSet cut_short;
  // The hosts that were lost with their reports, and the segments that others account for.
  std::map<std::uint32_t, RangeSet> gone;
  // The outcomes that count and that a stand-in played: all, and by home and stand-in.
  std::uint64_t stood_in = 0;
  std::map<std::uint32_t, std::map<std::uint32_t, StoodIn>> stand_ins;
  // The segments that have outcomes in doubt, for each reason and host.
  std::map<Doubt, std::map<std::uint32_t, RangeSet>> doubts;
  // For each group, its misses in doubt that reached their target by a clock that nobody confirmed.
  std::vector<std::uint64_t> unconfirmed_hits;
  // The segments for which two plans were heard, or one that is not the stored one.
  RangeSet two_plans;
  // See SegmentOutcomes::has_differing_decodes.
  RangeSet differing_decodes;
  // A copying of reports into the directory began, and has not ended.
  bool is_partly_copied = false;
  // See Rulings::unwitnessed(). A write-off does without the towers' word on that host too.
  std::map<std::uint32_t, RangeSet> unwitnessed;
  // Those that were heard, but whose plan is not in the directory.
  RangeSet no_stored_plan;
  // The run is over, and those leave its promise of one plan unchecked. Earlier releases let them
  // pass.
  bool lacks_plans = false;
  // Those from which every phone was absent.
  RangeSet nobody_present;
  // The nodes whose faults another command lifted while the run was on air.
  std::set<std::string> faults_lifted_at;
  // Those of whose faults the collectors may have lost that word.
  std::set<std::string> faults_perhaps_lifted_at;
  std::uint32_t slowest_resume = 0;
  std::uint32_t slowest_host = 0;
  Damage damage;
  RunLog log;
  // Why the log is empty, if it could not be read. No ruling rests on it.
  std::string log_damage;
  // Those of the nodes, which only a log tells.
  bool knows_restarts = false;
  // From that log, or from the supervisors.
  bool knows_faults = false;
  // For each event of the log. Nothing if it cost nothing.
  std::vector<std::optional<FaultCost>> fault_costs;
  // The harm in a rehearsal that no fault accounts for.
  std::optional<FaultCost> unexplained;

  bool knows_backlog() const { return format > kFormatOf07; }
  // With the replays in place of the group's absent outcomes and its misses in doubt.
  std::optional<double> replayed_share(std::size_t group) const;
  // The longest that a host was still playing a block after the next one's opening.
  Duration largest_backlog(const Scenario& scenario) const {
    return std::max(totals.measurements.busy_for - scenario.times().frame_length(),
                    Duration::zero());
  }
  double cpu_seconds() const;
  // The ruling, and what must not be overlooked beside it.
  std::string headline() const;
};

// Reads every outcome once, and adds any replay that it needs to the directory. The first of these
// that applies decides:
//
// 1. kBroken for what no later report could mend: two plans for a segment, two batches under one
//    key, two timely decodes that differ, or a host or receiver that was too slow to resume.
// 2. kIncomplete while any outcome is unreported, or a fetch has not ended.
// 3. kBroken if a group reached its target less often than promised, leaving out the misses that
//    are in doubt.
// 4. kIncomplete if a group falls short only by those, or was never present, or a segment that was
//    heard has no stored plan, or another command lifted a fault, or may have. So it is if a
//    group falls short only with its replays, or the towers' word on a host's time away is lacking.
Verdict compute_verdict(const RunDirectory& run, Extent extent = Extent::kWholeRun,
                        const Progress& progress = no_progress);

}  // namespace layercast::inline results
