#include "cluster/control/run/drill.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "results/format/host_name.h"

namespace layercast::inline control {

Drill::Drill(Loop& loop, const RunSettings& settings, const RehearsalOptions& options,
             EventLog& events, Instant start, Send send)
    : loop_(loop),
      settings_(settings),
      options_(options),
      events_(events),
      start_(start),
      send_(std::move(send)) {
  for (std::uint32_t index = 0; index < settings.scenario.faults.size(); ++index) {
    const Fault& fault = settings.scenario.faults[index];
    if (from_seconds(fault.at_s) >= last_deadline_) continue;
    // The supervisor then has the true time, even if this machine stands still with its clock.
    send_(fault.node, run_time(), std::nullopt);
    set_timers(index);
  }
}

void Drill::move_start(Instant start) {
  start_ = start;
  for (const auto& entry : timers_) set_timers(entry.first);
}

void Drill::set_timers(std::uint32_t index) {
  const Fault& fault = settings_.scenario.faults[index];
  const Duration wait = from_seconds(fault.at_s) - run_time();
  // No stall that a link outlives can hold up both the first and the order.
  timers_[index] = {loop_.after(wait - 2 * kLinkTimeout,
                                [this, &fault] { send_(fault.node, run_time(), std::nullopt); }),
                    loop_.after(wait, [this, index] { order(index); })};
}

void Drill::order(std::uint32_t index) {
  timers_.erase(index);
  const Scenario& scenario = settings_.scenario;
  const Fault& fault = scenario.faults[index];
  const Duration now = run_time();
  if (std::ranges::count(settings_.left_out, fault.node, host_name) > 0) {
    return announce(fault, " did not happen: the run started without that host");
  }
  if (now > from_seconds(fault.at_s) + kLinkTimeout || now >= last_deadline_) {
    return announce(fault, " did not happen: this command stood still at that time");
  }
  const auto time_to = [now](Duration end) { return std::max(end - now, Duration::zero()); };
  const Strike strike{.index = index,
                      .kind = fault.kind,
                      .length = from_seconds(std::min(
                          fault.for_s, to_seconds(time_to(last_deadline_ + options_.patience)))),
                      .to_last_block = time_to(scenario.times().block_end(scenario.segments - 1)),
                      .to_last_deadline = time_to(last_deadline_)};
  unanswered_[index] = loop_.after(kLinkTimeout, [this, index] {
    announce(settings_.scenario.faults[index],
             " may not have happened: no supervisor has answered");
    unanswered_.erase(index);
  });
  if (send_(fault.node, now, strike)) return events_.ordered(fault, now);
  unanswered_.erase(index);
  announce(fault, " did not happen: no supervisor answers there");
}

bool Drill::hear(const std::string& node, const FaultRecord& record) {
  const std::vector<Fault>& faults = settings_.scenario.faults;
  if (record.index >= faults.size() || faults[record.index].node != node) return false;
  unanswered_.erase(record.index);
  if (!events_.log().faults.contains(record.index)) announce(faults[record.index]);
  return events_.recorded(faults, record);
}

void Drill::announce(const Fault& fault, std::string_view fate) const {
  options_.announce(
      fmt::format("At {:g} s: {} {}{}.", fault.at_s, name_of(fault.kind), fault.node, fate));
}

}  // namespace layercast::inline control
