#include "cluster/control/run/waiting.h"

#include "cluster/control/run/air_holder.h"

namespace layercast::inline control {

bool poll_until(Loop& loop, const StopRequest& stop, const std::function<bool()>& done,
                Instant limit) {
  while (!done()) {
    if (stop.made()) throw MachineFailure("interrupted before air time");
    if (BootClock::now() >= limit) return false;
    loop.run_until([&] { return stop.made(); }, std::chrono::milliseconds(20));
  }
  return true;
}

void refuse_taken_air(std::span<const NodeState> nodes, const SupervisorLinks& supervisors,
                      const RehearsalOptions& options) {
  if (options.replace) return;
  const auto was_struck = std::bind_front(&SupervisorLinks::was_struck, &supervisors);
  if (const std::optional<AirHolder> holder = air_holder(nodes, was_struck, options.given_up)) {
    throw refusal_for(*holder, std::chrono::system_clock::now());
  }
}

bool Stragglers::are_given_up(const Readiness& state) {
  const Instant now = BootClock::now();
  if (state.ready > most_ready_) {
    most_ready_ = state.ready;
    since_ = now;
  }
  return now - since_ >= kWaitForSpares;
}

MachineFailure not_ready(const Readiness& state, const std::string& remark) {
  const char* fewer =
      state.unready_hosts.empty() ? "" : ", and --min-hosts lets a cluster do with fewer hosts";
  return MachineFailure("the cluster is not ready: " + state.missing + remark +
                        "; --wait gives it longer" + fewer);
}

}  // namespace layercast::inline control
