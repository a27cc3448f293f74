#include "cluster/control/sizing/restarts.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "core/scenario/wording.h"

namespace layercast::inline control {
namespace {

// A host's own start, with its links and its clock: see
// journal/bugs/V62-hosts-own-start-is-not-sized.md.
constexpr double kHostStartSeconds = 0.16;

}  // namespace

std::vector<Duration> restarts_of(const Scenario& scenario,
                                  const std::function<bool(std::string_view)>& is_meant) {
  std::vector<Duration> times;
  for (const Fault& fault : scenario.faults) {
    if ((fault.kind == FaultKind::kKill || fault.kind == FaultKind::kRestart) &&
        is_meant(fault.node))
      times.push_back(from_seconds(fault.at_s + fault.for_s));
  }
  std::erase_if(times,
                [&](Duration time) { return time >= scenario.deadline_of(scenario.segments - 1); });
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
                                             const std::vector<Duration>& of_back_end) {
  const double allowed_s = to_seconds(kSegmentsToResume * scenario.times().frame_length());
  // The host reads the settings, and then its receivers' starter does.
  const double start_s = kHostStartSeconds + 2 * to_seconds(costs.settings);
  const double each_s = start_s / (kUsableShare * cores);
  const Duration near = from_seconds(start_s);
  // Of hosts and the back end together: those that start before the stretch, and by its end.
  const auto before = [&](std::size_t first) {
    return static_cast<double>(
        first +
        (std::ranges::upper_bound(of_back_end, restarts[first] - near) - of_back_end.begin()));
  };
  const auto until = [&](std::size_t last) {
    return static_cast<double>(
        last + 1 +
        (std::ranges::lower_bound(of_back_end, restarts[last] + near) - of_back_end.begin()));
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
