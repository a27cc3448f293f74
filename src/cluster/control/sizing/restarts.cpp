#include "cluster/control/sizing/restarts.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <string>

#include "core/scenario/wording.h"

namespace layercast::inline control {
namespace {

// A host's own start, with its links and its clock: see
// journal/bugs/V62-hosts-own-start-is-not-sized.md.
constexpr double kHostStartSeconds = 0.16;

bool ends_a_process(const Fault& fault) {
  return fault.kind == FaultKind::kKill || fault.kind == FaultKind::kRestart;
}

}  // namespace

std::vector<Duration> restarts_of(const Scenario& scenario,
                                  const std::function<bool(std::string_view)>& is_meant) {
  std::vector<Duration> times;
  for (const Fault& fault : scenario.faults) {
    if (ends_a_process(fault) && is_meant(fault.node))
      times.push_back(from_seconds(fault.at_s + fault.for_s));
  }
  std::erase_if(times,
                [&](Duration time) { return time >= scenario.deadline_of(scenario.segments - 1); });
  std::ranges::sort(times);
  return times;
}

std::vector<Duration> searches_of(const Scenario& scenario, std::span<const std::uint32_t> hosts,
                                  const TreePlaces& places) {
  // By node, and then from when until when.
  std::map<std::string, std::map<Duration, Duration>> outages;
  for (const Fault& fault : scenario.faults) {
    if (!ends_a_process(fault)) continue;
    outages[fault.node][from_seconds(fault.at_s)] =
        from_seconds(fault.at_s + fault.for_s + kHostStartSeconds);
  }
  const auto is_out = [&](NodeId node, Duration time) {
    const std::map<Duration, Duration>& own = outages[name_of(node)];
    const auto next = own.upper_bound(time);
    return next != own.begin() && time < std::prev(next)->second;
  };

  std::vector<Duration> times;
  for (const std::uint32_t host : hosts) {
    const std::vector<NodeId> parents = places.parents_of(host);
    std::set<Duration> own;
    for (const NodeId parent : parents) {
      for (const auto& outage : outages[name_of(parent)]) {
        const auto is_out_too = [&](NodeId other) { return is_out(other, outage.first); };
        if (std::ranges::all_of(parents, is_out_too) && !is_out_too({.index = host}))
          own.insert(outage.first);
      }
    }
    times.insert(times.end(), own.begin(), own.end());
  }
  std::ranges::sort(times);
  return times;
}

double cores_for_restarts(double cores) {
  return std::min(cores / 2, std::clamp(std::round(cores / 3), 1.0, 3.0));
}

// A stretch of restarts needs the time of all its starts, less its own length. That is a term for
// its last restart less one for its first, so one pass finds the worst.
std::optional<Shortage> refuse_host_restarts(double cores, const Scenario& scenario,
                                             const Costs& costs,
                                             const std::vector<Duration>& restarts,
                                             const std::vector<Duration>& others) {
  const double allowed_s = to_seconds(kSegmentsToResume * scenario.times().frame_length());
  // The host reads the settings, and then its receivers' starter does.
  const double start_s = kHostStartSeconds + 2 * to_seconds(costs.settings);
  const double each_s = start_s / (kUsableShare * cores);
  const Duration near = from_seconds(start_s);
  // With the others: those that start before the stretch, and by its end.
  const auto before = [&](std::size_t first) {
    return static_cast<double>(
        first + (std::ranges::upper_bound(others, restarts[first] - near) - others.begin()));
  };
  const auto until = [&](std::size_t last) {
    return static_cast<double>(
        last + 1 + (std::ranges::lower_bound(others, restarts[last] + near) - others.begin()));
  };
  const auto lag = [&](double starts, std::size_t at) {
    return each_s * starts - to_seconds(restarts[at]);
  };

  double most_s = 0;
  Range worst;
  for (std::size_t first = 0, last = 0; last < restarts.size(); ++last) {
    if (lag(before(last), last) < lag(before(first), first)) first = last;
    const double needed_s = std::max(start_s, lag(until(last), last) - lag(before(first), first));
    if (needed_s <= most_s) continue;
    most_s = needed_s;
    worst = {first, last + 1};
  }
  if (most_s < allowed_s) return std::nullopt;
  return Shortage{
      fmt::format("{} that the scenario restarts at {:g} s would take {:.0f} ms to resume, "
                  "which is not within {} segments",
                  counted(worst.size(), "host"), to_seconds(restarts[worst.begin]), most_s * 1000,
                  kSegmentsToResume),
      most_s > start_s ? "longer segments or restarts that lie further apart" : "longer segments"};
}

}  // namespace layercast::inline control
