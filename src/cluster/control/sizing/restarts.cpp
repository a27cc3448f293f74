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

std::optional<Shortage> refuse_host_restarts(double cores, const Scenario& scenario,
                                             const std::vector<Duration>& restarts,
                                             const std::vector<Duration>& of_back_end) {
  const double allowed_s = to_seconds(kSegmentsToResume * scenario.times().frame_length());
  for (std::size_t last = 0; last < restarts.size(); ++last) {
    for (std::size_t first = 0; first <= last; ++first) {
      const std::size_t hosts = last - first + 1;
      const std::size_t others = std::ranges::count_if(of_back_end, [&](Duration time) {
        return abs(time - std::clamp(time, restarts[first], restarts[last])) <
               from_seconds(kHostStartSeconds);
      });
      const double needed_s =
          kHostStartSeconds *
              std::max(1.0, static_cast<double>(hosts + others) / (kUsableShare * cores)) -
          to_seconds(restarts[last] - restarts[first]);
      if (needed_s < allowed_s) continue;
      return Shortage{
          fmt::format("{} that the scenario restarts at {:g} s would take {:.0f} ms to resume, "
                      "which is not within {} segments",
                      counted(hosts, "host"), to_seconds(restarts[first]), needed_s * 1000,
                      kSegmentsToResume),
          hosts + others > 1 ? "longer segments or restarts that lie further apart"
                             : "longer segments"};
    }
  }
  return std::nullopt;
}

}  // namespace layercast::inline control
