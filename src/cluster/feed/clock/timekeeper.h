#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "cluster/feed/clock/held_readings.h"
#include "cluster/feed/clock/operators_lag.h"
#include "cluster/layout/layout.h"
#include "cluster/net/network.h"
#include "core/coding/plan.h"
#include "os/clock.h"

namespace layercast::inline feed {

// The operator's anchor for a run: while it lives, it tells the towers the run time. It tells the
// hosts too, since each relay on the way would add a round trip to their doubt, and since they need
// their clocks confirmed when their feed has failed. An answer goes at once, and its reading
// follows as HeldReadings allows.
class Timekeeper {
 public:
  Timekeeper(Loop& loop, Network& network, const Layout& layout, RunId run);
  Timekeeper(const Timekeeper&) = delete;
  Timekeeper& operator=(const Timekeeper&) = delete;

  // It answers on this link too, which was dialled for kTimeService.
  void serve(std::unique_ptr<Link> dialled);

  // Run time 0 is this instant. Call it once. If the towers show that this machine has stood still
  // with its clock, it takes their time, and tells `corrected` the new instant.
  void start_at(
      Instant start, std::function<void(Instant)> corrected = [](Instant /*start*/) {});

 private:
  void offer_time(Link& node) const;
  void receive(std::size_t node, std::string_view bytes);
  void hear(std::size_t tower, const TimeAnswer& answer);
  void ask_towers_soon();
  void give(const std::vector<HeldReadings::Held>& readings) const;

  Loop& loop_;
  RunId run_;
  std::optional<Instant> start_;
  HeldReadings readings_;
  OperatorsLag lag_;
  std::optional<Duration> corrected_at_;  // In run time.
  std::function<void(Instant)> corrected_;
  std::set<std::size_t> towers_;  // Their places among the nodes.
  std::vector<std::unique_ptr<Link>> nodes_;
  bool will_ask_ = false;
  Subscription next_question_;
  Subscription reminder_;
};

}  // namespace layercast::inline feed
