#include "cluster/control/supervisor/fault_orders.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "cluster/collector/messages.h"
#include "cluster/collector/reporter.h"
#include "cluster/control/control.pb.h"
#include "os/random_id.h"

namespace layercast::inline control {
namespace {

constexpr double kLongestSeconds = 1e7;

bool is_there(const std::weak_ptr<Link>& sender) {
  const std::shared_ptr<Link> link = sender.lock();
  return link && link->is_open();
}

bool is_fault(const wire::FaultOrder& order) {
  return order.has_kind() && wire::FaultOrder::Kind_IsValid(order.kind()) && order.seconds() >= 0 &&
         order.seconds_on_air() >= 0;
}

}  // namespace

FaultOrders::FaultOrders(Loop& loop, Network& network, const Layout& layout, const Node& self,
                         SupervisedNode& node)
    : loop_(loop), network_(network), layout_(layout), self_(self), node_(node) {}

void FaultOrders::obey(const std::weak_ptr<Link>& sender, std::string_view message) {
  wire::FaultOrder order;
  if (!order.ParseFromArray(message.data(), message.size())) return;
  // The store gives a run its serial, and an earlier run's faults may be keeping it down.
  if (order.serial() == kNoSerial) {
    suitor_ = sender;
    return lift_if_abandoned();
  }
  if (order.serial() < serial_) return;
  owner_ = sender;
  if (std::exchange(serial_, order.serial()) < order.serial()) node_.lift_faults();
  if (!is_fault(order)) return;
  if (std::exchange(run_, order.run()) != order.run()) {
    confession_.reset();
    has_lifted_ = false;
  }
  last_deadline_ =
      BootClock::now() + from_seconds(std::min(order.seconds_on_air(), kLongestSeconds));
  node_.strike(static_cast<FaultKind>(order.kind()),
               from_seconds(std::min(order.seconds(), kLongestSeconds)));
}

// A run with no serial may yet be refused, so it gets no say while the faults' own run is driven.
bool FaultOrders::are_abandoned() const { return is_there(suitor_) && !is_there(owner_); }

void FaultOrders::lift_if_abandoned() {
  if (!node_.is_struck() || !are_abandoned()) {
    if (!has_lifted_) confession_.reset();
    return;
  }
  if (BootClock::now() < last_deadline_) {
    if (!confession_) confess();
    // A collector may be needed for the receipts, and no slot passes through it.
    if (self_.role != RoleKind::kCollector && confession_->receipts() < kCopiesToAcknowledge) {
      return;
    }
  }
  has_lifted_ = true;
  node_.lift_faults();
}

void FaultOrders::confess() {
  spdlog::info("telling the collectors that the fault of run {:016x} is lifted", run_);
  if (!follower_) follower_.emplace(loop_, network_, layout_, nullptr);
  const Incarnation record{.run = run_,
                           .host = kSupervisorWriter,
                           .id = random_id(),
                           .mark = Incarnation::Mark{.fault_lifted_at = self_.name()}};
  confession_.emplace(network_, layout_, kSupervisorService, seal(record),
                      [this] { lift_if_abandoned(); });
}

}  // namespace layercast::inline control
