// The operator's side of a scenario's faults. It orders each at its time, and logs only what the
// node's supervisor then says it has done.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "cluster/control/run/event_log.h"
#include "cluster/control/run/rehearsal.h"
#include "cluster/control/supervisor/supervisor.h"

namespace layercast::inline control {

class Drill {
 public:
  // As SupervisorLinks::send.
  using Send = std::function<bool(const std::string& node, Duration now,
                                  const std::optional<Strike>& strike)>;

  // `start` is run time 0. Keeps references to the first four.
  Drill(Loop& loop, const RunSettings& settings, const RehearsalOptions& options, EventLog& events,
        Instant start, Send send);
  Drill(const Drill&) = delete;
  Drill& operator=(const Drill&) = delete;

  // From that node's supervisor. Returns whether the log has changed.
  bool hear(const std::string& node, const FaultRecord& record);

  void move_start(Instant start);

  // It orders no more.
  void call_off() { timers_.clear(); }
  // An order is unanswered, or a fault is not yet known to have lasted.
  bool awaits_word() const { return !unanswered_.empty() || events_.log().unfinished_faults > 0; }

 private:
  Duration run_time() const { return BootClock::now() - start_; }
  void set_timers(std::uint32_t index);
  void order(std::uint32_t index);
  void announce(const Fault& fault, std::string_view fate = "") const;

  Loop& loop_;
  const RunSettings& settings_;
  const RehearsalOptions& options_;
  EventLog& events_;
  Instant start_;
  const Duration last_deadline_ = settings_.scenario.deadline_of(settings_.scenario.segments - 1);
  const Send send_;
  std::map<std::uint32_t, std::array<Subscription, 2>> timers_;  // Of the faults still to come.
  std::map<std::uint32_t, Subscription> unanswered_;
};

}  // namespace layercast::inline control
