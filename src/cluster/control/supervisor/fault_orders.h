// Strikes a node for the latest run that its supervisor has heard of.
//
// A run that has yet to take the air may have the faults lifted once their own operator has gone,
// and `stop` at any time. Either may then fail, and their run play on without them. So while that
// run is on air, the collectors first store that its fault was lifted, and it cannot be `kept`.
#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "cluster/control/registry/follower.h"
#include "cluster/control/supervisor/fault_recorder.h"
#include "cluster/control/supervisor/order_clock.h"
#include "cluster/control/supervisor/supervised_node.h"

namespace layercast::inline control {

inline constexpr std::uint64_t kNoSerial = 0;

class FaultOrders {
 public:
  // Keeps references to all of these.
  FaultOrders(Loop& loop, Network& network, const Layout& layout, const Node& self,
              SupervisedNode& node, OrderClock& clock);

  // An operator's link, which brings FaultOrders and is told each SupervisorState.
  void serve(std::shared_ptr<Link> link);

 private:
  void obey(const std::weak_ptr<Link>& sender, std::string_view message);
  void review();
  void lift_if_asked();
  // Whether it need not be told, or two collectors have stored it.
  bool confess();
  void lift();
  void tell_state();

  Loop& loop_;
  Network& network_;
  const Layout& layout_;
  const Node& self_;
  SupervisedNode& node_;
  OrderClock& clock_;
  std::uint64_t serial_ = 0;
  bool is_stopped_ = false;      // `stop` has claimed that serial.
  std::weak_ptr<Link> owner_;    // That run's operator.
  std::weak_ptr<Link> suitor_;   // The last run that asked with no serial...
  std::weak_ptr<Link> stopper_;  // ...and the last `stop`.
  Instant last_deadline_;        // Of the last fault's run.
  std::optional<RegistryFollower> follower_;
  std::optional<Courier> confession_;
  bool has_lifted_ = false;  // A fault of that run.
  FaultRecorder recorder_;
  std::list<std::shared_ptr<Link>> operators_;
  std::string told_;
  Subscription next_review_;
};

}  // namespace layercast::inline control
