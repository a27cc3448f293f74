#include "cli/verdict_text.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "cli/table.h"
#include "cli/verdict_costs.h"
#include "core/scenario/wording.h"
#include "results/export/cost_json.h"
#include "results/verdict/words.h"

namespace layercast::inline cli {
namespace {

Row counts_row(const std::string& name, const Group& group, const Counts& counts) {
  return {name, std::to_string(group.target_layer), with_commas(counts.present()),
          group.target_layer > 0 ? with_commas(counts.present() - counts.reached) : kNothing,
          shown(counts.share())};
}

Row group_row(const Group& group, const Verdict& verdict, std::size_t index) {
  const GroupTally& tally = verdict.totals.groups[index];
  const std::optional<ShareInterval>& interval = tally.interval;
  const std::optional<JudgedPhone>& worst = verdict.worst.groups[index].worst;
  Row row = counts_row(group.name, group, tally.judged);
  row.push_back(interval ? percent(interval->low) + " - " + percent(interval->high) : kNothing);
  row.push_back(verdict.predicted.empty() || group.target_layer == 0
                    ? kNothing
                    : percent(verdict.predicted[index]));
  row.push_back(shown(tally.worst_band().counts.share()));
  row.push_back(worst ? fmt::format("{} of {}", worst->reached, worst->present) : kNothing);
  return row;
}

void print_groups(const Scenario& scenario, const Verdict& verdict) {
  std::vector<Row> rows{{"Group", "Target", "Present", "Missed", "Reached", "95% interval",
                         "Predicted", "Worst seats", "Worst phone"}};
  const bool all_present = verdict.totals.all.present() == verdict.totals.all.scheduled();
  if (!all_present) rows.back().emplace_back("Of scheduled");
  if (!verdict.replayed.empty()) rows.back().emplace_back("With replays");

  for (std::size_t index = 0; index < scenario.groups.size(); ++index) {
    const Group& group = scenario.groups[index];
    const GroupTally& tally = verdict.totals.groups[index];
    rows.push_back(group_row(group, verdict, index));
    if (!all_present) rows.back().push_back(shown(tally.judged.share_of_scheduled()));
    if (!verdict.replayed.empty()) rows.back().push_back(shown(verdict.replayed_share(index)));
    if (!tally.rest.is_empty()) {
      rows.push_back(counts_row("  outside coverage", group, tally.rest.counts));
    }
  }
  print_table(rows);
}

std::string decimal(double number) { return fmt::format("{:.{}f}", number, number < 10 ? 2 : 0); }

void print_viewers(const Scenario& scenario, const Totals& totals) {
  std::vector<Row> rows{{"Viewers: mean (worst 1%)", "Stalls an hour", "Mean stall",
                         "Longest stall", "Switches a minute", "Played kbit/s"}};
  for (std::size_t index = 0; index < scenario.groups.size(); ++index) {
    const std::optional<Viewer>& viewer = totals.groups[index].viewer;
    if (!viewer) continue;
    const auto both = [&](double ViewerFigures::*figure) {
      return fmt::format("{} ({})", decimal(viewer->all.*figure), decimal(viewer->worst.*figure));
    };
    const auto length = [](double seconds) {
      return seconds > 0 ? fmt::format("{:.4g} s", seconds) : kNothing;
    };
    rows.push_back({scenario.groups[index].name, both(&ViewerFigures::stalls_per_hour),
                    length(viewer->mean_stall_s), length(viewer->all.longest_stall_s),
                    both(&ViewerFigures::switches_per_minute),
                    with_commas(std::llround(viewer->played_kbps))});
  }
  if (rows.size() == 1) return;
  fmt::print("\n");
  print_table(rows);
  if (const VideoPlayer& player = scenario.player; player != VideoPlayer()) {
    fmt::print("The player has a key frame every {}, and holds for {:g} s before it steps up.\n",
               counted(player.key_frame_every, "segment"), player.hold_s);
  }
}

void add_times(std::vector<Row>& facts, const char* name, const Histogram& times,
               const char* meaning) {
  if (times.count() == 0) return;
  facts.push_back(
      {name, fmt::format("median {} ms, 99% {} ms, 99.9% {} ms {}", times.quantile_ms(0.5),
                         times.quantile_ms(0.99), times.quantile_ms(0.999), meaning)});
}

void add_stand_ins(std::vector<Row>& facts, const Verdict& verdict) {
  constexpr std::size_t kHomesListed = 5;
  if (verdict.stood_in == 0) return;
  facts.push_back({"Stood in", fmt::format("{} of {}", counted(verdict.stood_in, "outcome"),
                                           counted(verdict.stand_ins.size(), "host"))});
  std::size_t homes = 0;
  for (const auto& [home, stand_ins] : verdict.stand_ins) {
    if (homes++ == kHomesListed) {
      facts.push_back({"", "and more, which --json lists"});
      break;
    }
    std::vector<std::uint32_t> hosts;
    RangeSet segments;
    for (const auto& [host, stood_in] : stand_ins) {
      hosts.push_back(host);
      segments.add(stood_in.segments);
    }
    facts.push_back({"", fmt::format("{} for {}, in {}", describe_hosts(hosts), host_name(home),
                                     describe(segments, "segment"))});
  }
}

void add_cluster_facts(std::vector<Row>& facts, const RunSettings& settings,
                       const Verdict& verdict) {
  const Counts& all = verdict.totals.all;
  const Measurements& measured = verdict.totals.measurements;
  facts.push_back(
      {"Absent",
       all.absent == 0
           ? "0"
           : fmt::format("{} of the outcomes: {}", shown(share_of(all.absent, all.scheduled())),
                         listed(named_counts<Absence>(verdict.totals.absences)))});
  add_stand_ins(facts, verdict);
  const std::string nodes =
      verdict.knows_restarts ? counted(verdict.log.node_restarts, "node") : "unknown for nodes";
  facts.push_back(
      {"Restarts", fmt::format("{}, {}", nodes, counted(measured.receiver_restarts, "receiver"))});
  if (verdict.knows_backlog()) {
    facts.push_back({"Backlog", fmt::format("at most {} ms, with a head start of {} ms; {} retried",
                                            whole_ms(verdict.largest_backlog(settings.scenario)),
                                            whole_ms(settings.phones_head_start()),
                                            counted(measured.retried, "outcome"))});
  }
  add_times(facts, "Decoded", measured.decode_times, "after the segment's end");
  add_times(facts, "Decode time", measured.latencies, "from a segment's last slot to the decode");
  add_times(facts, "Feed delay", measured.feed_delays, "from a tower to a host");
  add_times(facts, "Acknowledged", measured.acknowledgement_times, "after sealing");
}

void print_facts(const RunSettings& settings, const Verdict& verdict) {
  const Scenario& scenario = settings.scenario;
  const Counts& all = verdict.totals.all;
  std::vector<Row> facts{
      {"Outcomes",
       fmt::format("{}: {} for {}", with_commas(all.scheduled()),
                   counted(scenario.phones(), "phone"), counted(scenario.segments, "segment"))},
      {"Layout",
       fmt::format("{}, {} per process",
                   settings.simulated ? "simulated"
                                      : counted(settings.hosts - settings.left_out.size(), "host"),
                   counted(settings.assignment().most_phones_per_process(), "phone"))},
      {"Mean bitrate", with_commas(std::llround(all.mean_kbps())) + " kbit/s"},
      {"Viewer's delay", fmt::format("at most {:g} s, from the encoder to a segment's deadline",
                                     1e-3 * static_cast<double>(viewer_delay_ms(scenario)))},
      {"Causes", listed(named_counts(verdict.totals.causes))}};
  if (!settings.simulated) add_cluster_facts(facts, settings, verdict);

  const std::chrono::duration<double, std::micro> cpu_time = from_seconds(verdict.cpu_seconds());
  std::string cpu = fmt::format("{:.1f} s, {:.1f} µs an outcome", verdict.cpu_seconds(),
                                cpu_time.count() / static_cast<double>(all.scheduled()));
  if (!verdict.log.kernel.empty()) cpu += fmt::format(", with the {} kernel", verdict.log.kernel);
  facts.push_back({"CPU", cpu});
  print_table(facts, facts.front().size());
}

std::string kept_text(const Scenario& scenario) {
  const auto without = std::ranges::count(scenario.groups, 0U, &Group::target_layer);
  if (without == std::ssize(scenario.groups)) return "No group was promised anything.";
  const std::string target = std::string("target ") + scenario.video.noun();
  return fmt::format("Every group {} in at least {} of its outcomes.",
                     without > 0 ? "with a " + target + " reached it" : "reached its " + target,
                     exact_percent(scenario.promise));
}

// Of a rehearsal that is kept.
const char* excuses_text(const Verdict& verdict) {
  if (!verdict.needs_excuses) {
    return "That needs no excuse: it holds even with any absent outcomes counted as misses.";
  }
  return verdict.replayed.empty()
             ? "That leaves out the absent outcomes."
             : "That leaves out the absent outcomes. It holds too with those decoded afterwards.";
}

}  // namespace

void print_verdict(const RunSettings& settings, const Verdict& verdict) {
  const Scenario& scenario = settings.scenario;
  fmt::print("{}: {}\n", scenario.name, verdict.headline());
  if (verdict.ruling == Ruling::kKept) {
    fmt::print("  {}\n", kept_text(scenario));
    const bool promised = std::ranges::any_of(scenario.groups, &Group::target_layer);
    if (promised && !settings.simulated) fmt::print("  {}\n", excuses_text(verdict));
  }
  for (const Reason& reason : verdict.reasons) fmt::print("  {}\n", reason.sentence);
  fmt::print("\n");
  print_groups(scenario, verdict);
  print_viewers(scenario, verdict.totals);
  print_streams(scenario, verdict);
  print_events(scenario, verdict.totals);
  print_faults(scenario, verdict);
  fmt::print("\n");
  print_facts(settings, verdict);
  if (!verdict.notes.empty()) fmt::print("\n{}\n", fmt::join(verdict.notes, "\n"));
}

}  // namespace layercast::inline cli
