// The run time as a supervisor knows it, by which it dates the operator's orders.
//
// An order that is behind this clock was long on its way, or comes from an operator that stood
// still with its own. So no order puts this clock back. Only a reading does, to which the towers
// have agreed: they stood still too, and run time with them.
#pragma once

#include <list>
#include <memory>
#include <optional>
#include <string_view>

#include "cluster/feed/clock/run_clock.h"
#include "cluster/net/network.h"
#include "core/coding/plan.h"
#include "os/clock_reading.h"

namespace layercast::inline control {

class OrderClock {
 public:
  // Keeps a reference to the loop.
  explicit OrderClock(Loop& loop) : loop_(loop) {}

  // The run time at which an order has come.
  Duration date(RunId run, Duration sent_at, Instant now);
  void take(RunId run, const ClockReading& reading);

  // A Timekeeper's link, on which it asks for readings.
  void serve(std::shared_ptr<Link> link);

 private:
  void ask();
  void receive(std::string_view bytes);

  Loop& loop_;
  RunId run_ = 0;
  std::optional<RunClock> clock_;  // That run's. Only its lower bound is known.
  std::list<std::shared_ptr<Link>> timekeepers_;
  Subscription next_question_;
};

}  // namespace layercast::inline control
