#include "cli/verdict_costs.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "cli/table.h"
#include "results/verdict/missing_results.h"
#include "results/verdict/stream_costs.h"
#include "results/verdict/words.h"

namespace layercast::inline cli {
namespace {

// The JSON and the page have them all.
constexpr std::size_t kFaultsListed = 20;

std::string told(const ChannelEvent& event, const EventCost& cost, const Scenario& scenario) {
  if (cost.segments.empty()) return "it lies outside the run";
  const auto was_present = [&](std::size_t group) { return cost.groups[group].present() > 0; };
  if (std::ranges::none_of(event.groups, was_present)) return "no phone was known to be present";
  const auto has_target = [&](std::size_t group) {
    return scenario.groups[group].target_layer > 0;
  };
  if (std::ranges::none_of(event.groups, has_target)) return "it struck no group that has a target";
  const auto has_rest = [&](std::size_t group) { return scenario.groups[group].coverage < 1; };
  const char* judged = std::ranges::any_of(event.groups, has_rest) ? " within coverage" : "";
  if (cost.missed == 0) {
    return fmt::format("no phone{} missed its target through its channel", judged);
  }
  std::string text =
      fmt::format("{}{} missed {} in {}", counted(cost.phones_missed, "phone"), judged,
                  counted(cost.missed, "outcome"), describe(cost.missed_segments, "segment"));
  if (!cost.usual_missed) return text;
  return fmt::format("{}, where {} would be usual", text,
                     with_commas(std::llround(*cost.usual_missed)));
}

std::string told(const std::optional<FaultCost>& cost, bool lacks_results) {
  if (!cost) return lacks_results ? "not known: results of that time are missing" : "nothing";
  NamedCounts harm = named_counts<Absence>(cost->absences);
  std::ranges::copy(named_counts<Cause>(cost->causes), std::back_inserter(harm));
  if (cost->unreported > 0) harm.emplace_back("unreported", cost->unreported);
  std::string text = fmt::format("{} in {}: {}", counted(cost->phones, "phone"),
                                 describe(cost->segments, "segment"), listed(harm));
  if (const std::uint64_t missed = cost->all_missed(); missed > 0) {
    text += fmt::format(", of which {} missed the target", with_commas(missed));
  }
  if (cost->faults.size() > 1) {
    const std::size_t others = cost->faults.size() - 1;
    text += fmt::format(", shared with {}{}", others > kPartnersNamed ? "over " : "",
                        counted(std::min(others, kPartnersNamed), "other fault"));
  }
  if (lacks_results && cost->unreported == 0) text += "; perhaps more, as results are missing";
  return text;
}

}  // namespace

void print_events(const Scenario& scenario, const Totals& totals) {
  if (scenario.events.empty()) return;
  std::vector<Row> shares{{"Event", "Group", "Reached during it", "Outside events"}};
  std::vector<std::string> costs;
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    const ChannelEvent& event = scenario.events[index];
    const std::string name = fmt::format("At {:g} s for {:g} s", event.at_s, event.for_s);
    for (const std::size_t group : event.groups) {
      shares.push_back({name, scenario.groups[group].name,
                        shown(totals.events[index].groups[group].share()),
                        shown(totals.groups[group].outside_events.share())});
    }
    costs.push_back(fmt::format("{}, {}.", name, told(event, totals.events[index], scenario)));
  }
  fmt::print("\n");
  print_table(shares, 2);
  fmt::print("{}\n", fmt::join(costs, "\n"));
}

void print_streams(const Scenario& scenario, const Verdict& verdict) {
  std::vector<Row> rows{{"Stream", "Of the phones", "Of the air", "Mean slots a segment"}};
  const auto rounded = [](double share) { return fmt::format("{:.1f}%", 100 * share); };
  for (const StreamCost& stream : stream_costs(scenario, verdict)) {
    rows.push_back({stream.name, rounded(stream.audience), rounded(stream.air_share),
                    with_commas(std::llround(stream.mean_slots))});
  }
  if (rows.size() == 1) return;
  fmt::print("\n");
  print_table(rows);
}

void print_faults(const Scenario& scenario, const Verdict& verdict) {
  const std::vector<NodeEvent>& faults = verdict.log.events;
  if (faults.empty() && !verdict.unexplained) return;
  std::vector<Row> rows{{"Fault", "Cost"}};
  const std::vector<bool> lacking = faults_lacking_results(scenario, verdict);
  std::size_t unlisted = 0;
  for (std::size_t index = 0; index < faults.size(); ++index) {
    const bool of_no_interest = faults.size() > kFaultsListed && !verdict.fault_costs[index];
    if (of_no_interest || rows.size() > kFaultsListed) {
      ++unlisted;
      continue;
    }
    const NodeEvent& fault = faults[index];
    rows.push_back({fmt::format("At {:.1f} s, {}: {}", fault.at_s, fault.node, fault.what),
                    told(verdict.fault_costs[index], lacking[index])});
  }
  if (unlisted > 0) rows.push_back({fmt::format("{} more", unlisted), "see the page, or --json"});
  if (verdict.unexplained) rows.push_back({"No known fault", told(verdict.unexplained, false)});
  fmt::print("\n");
  print_table(rows, 2);
}

}  // namespace layercast::inline cli
