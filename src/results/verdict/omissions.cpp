#include "results/verdict/omissions.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <set>
#include <utility>

#include "core/scenario/schema/schema.h"
#include "results/verdict/words.h"

namespace layercast::inline results {
namespace {

// How much earlier than its time a fault may be logged, as the operator's clock is corrected.
constexpr double kClockSlackS = 0.25;

// A fault is logged as it strikes, and each entry stands for one.
std::vector<double> times_of_faults_not_logged(const Scenario& scenario, const RunLog& log) {
  std::map<std::pair<std::string_view, std::string_view>, std::multiset<double>> logged;
  for (const NodeEvent& event : log.events) logged[{event.node, event.what}].insert(event.at_s);
  std::vector<double> missing;
  for (const Fault& fault : scenario.faults) {
    auto& times = logged[{fault.node, kFaultNames.at(static_cast<std::size_t>(fault.kind))}];
    if (const auto found = times.lower_bound(fault.at_s - kClockSlackS); found != times.end()) {
      times.erase(found);
    } else {
      missing.push_back(fault.at_s);
    }
  }
  return missing;
}

std::size_t unfinished_events(const Scenario& scenario, const Verdict& verdict) {
  const Duration end = scenario.times().block_end(scenario.segments - 1);
  std::size_t count = 0;
  for (std::size_t index = 0; index < verdict.totals.events.size(); ++index) {
    // One that strikes from the first segment would weigh no more in a longer run.
    const Range segments = verdict.totals.events[index].segments;
    if (!segments.empty() && segments.begin > 0 && scenario.events[index].end() > end) ++count;
  }
  return count;
}

void tell_of(std::size_t faults, std::size_t events, std::string_view fate, Verdict& verdict) {
  std::vector<std::string> things;
  if (faults > 0) things.push_back(counted(faults, "fault"));
  if (events > 0) things.push_back(counted(events, "event"));
  if (things.empty()) return;
  verdict.untried +=
      fmt::format("{}{} {} {}", verdict.untried.empty() ? "" : ", and ", fmt::join(things, " and "),
                  faults + events > 1 ? "were" : "was", fate);
}

void add_untried(const RunSettings& settings, Verdict& verdict) {
  const Scenario& scenario = settings.scenario;
  const std::vector<double> unlogged = times_of_faults_not_logged(scenario, verdict.log);
  // Where the log may lack some, only their times tell.
  const double end_s = to_seconds(scenario.deadline_of(scenario.segments - 1));
  const std::size_t faults = std::ranges::count_if(
      unlogged, [&](double at_s) { return verdict.knows_faults || at_s >= end_s; });
  const std::size_t events = std::ranges::count_if(
      verdict.totals.events, [](const EventCost& cost) { return cost.segments.empty(); });
  tell_of(faults, events, "not tried", verdict);
  if (faults > 0) {
    verdict.notes.emplace_back(
        settings.simulated
            ? "A simulation has no machines to fail. `layercast run` tries the faults."
            : "A fault strikes only while the run lasts, and `run` can reach its node.");
  }

  const std::size_t unfinished = verdict.log.unfinished_faults + unlogged.size() - faults;
  tell_of(unfinished, unfinished_events(scenario, verdict), "not seen through", verdict);
  if (unfinished > 0) {
    verdict.notes.emplace_back(
        verdict.knows_faults
            ? "A fault is seen through once its node's supervisor says that it has lasted."
            : "Only the log in the directory of `run` says whether the faults struck.");
  }
}

}  // namespace

void add_omissions(const RunSettings& settings, Verdict& verdict) {
  add_untried(settings, verdict);
  if (!settings.left_out.empty()) {
    verdict.notes.push_back(
        fmt::format("The run started without {}. The others had all the phones.",
                    describe_hosts(settings.left_out)));
  }
  std::uint64_t outside = 0;
  std::uint64_t visitors = 0;
  for (const GroupTally& group : verdict.totals.groups) {
    outside += group.rest.phones;
    visitors += group.rest.visitors;
  }
  if (outside + visitors > 0) {
    verdict.notes.push_back(fmt::format(
        "The verdict, the worst phones and the misses charged to events and faults leave out {} "
        "outside coverage.",
        counted(outside, "phone") + (visitors > 0 ? " and " + counted(visitors, "visitor") : "")));
  }
  const Scenario& scenario = settings.scenario;
  for (std::size_t index = 0; index < verdict.totals.events.size(); ++index) {
    if (verdict.totals.events[index].segments.empty() || scenario.events[index].planned) continue;
    verdict.notes.push_back(
        fmt::format("What is predicted leaves the {}events out.",
                    scenario.unplanned_events() < scenario.events.size() ? "unplanned " : ""));
    break;
  }
}

}  // namespace layercast::inline results
