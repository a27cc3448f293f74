// Strikes a node for the latest run that its supervisor has heard of.
//
// A command that has yet to take the air may have the faults lifted, once their own operator has
// gone. It may then fail, and their run play on without them. So while that run is on air, the
// collectors first store that its fault was lifted, and its verdict cannot be `kept`.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "cluster/control/registry/follower.h"
#include "cluster/control/supervisor/courier.h"
#include "cluster/control/supervisor/supervised_node.h"

namespace layercast::inline control {

inline constexpr std::uint64_t kNoSerial = 0;

class FaultOrders {
 public:
  // Keeps references to all of these.
  FaultOrders(Loop& loop, Network& network, const Layout& layout, const Node& self,
              SupervisedNode& node);

  // The message is a FaultOrder.
  void obey(const std::weak_ptr<Link>& sender, std::string_view message);
  // Call it whenever an operator's link has closed.
  void lift_if_abandoned();
  // Another command wants the faults lifted, and their own operator has gone.
  bool are_abandoned() const;

 private:
  void confess();

  Loop& loop_;
  Network& network_;
  const Layout& layout_;
  const Node& self_;
  SupervisedNode& node_;
  std::uint64_t serial_ = 0;
  RunId run_ = 0;               // That of the last fault...
  Instant last_deadline_;       // ...and its end.
  std::weak_ptr<Link> owner_;   // The operator of the run with that serial.
  std::weak_ptr<Link> suitor_;  // The last that asked with none.
  std::optional<RegistryFollower> follower_;
  std::optional<Courier> confession_;
  bool has_lifted_ = false;  // A fault of that run.
};

}  // namespace layercast::inline control
