#include "cluster/control/supervisor/fault_orders.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "cluster/collector/messages.h"
#include "cluster/collector/reporter.h"
#include "cluster/control/control.pb.h"
#include "cluster/feed/timing.h"

namespace layercast::inline control {
namespace {

constexpr double kLongestSeconds = 1e7;

bool is_there(const std::weak_ptr<Link>& sender) {
  const std::shared_ptr<Link> link = sender.lock();
  return link && link->is_open();
}

bool is_fault(const wire::FaultOrder& order) {
  return order.has_kind() && wire::FaultOrder::Kind_IsValid(order.kind()) && order.seconds() >= 0 &&
         order.seconds_on_air() >= 0 && order.seconds_of_blocks() >= 0;
}

Duration bounded(double seconds) { return from_seconds(std::min(seconds, kLongestSeconds)); }

}  // namespace

FaultOrders::FaultOrders(Loop& loop, Network& network, const Layout& layout, const Node& self,
                         SupervisedNode& node, OrderClock& clock)
    : loop_(loop),
      network_(network),
      layout_(layout),
      self_(self),
      node_(node),
      clock_(clock),
      recorder_(loop, network, layout, [this](const FaultRecord& /*record*/) { tell_state(); }) {}

void FaultOrders::serve(std::shared_ptr<Link> link) {
  const auto received = [this, sender = std::weak_ptr(link)](std::string_view message) {
    obey(sender, message);
    review();
  };
  link->set_handlers({.received = received, .closed = [this] { review(); }});
  tell_state();
  link->send(told_);
  operators_.remove_if([](const auto& old) { return !old->is_open(); });
  operators_.push_back(std::move(link));
}

void FaultOrders::obey(const std::weak_ptr<Link>& sender, std::string_view message) {
  wire::FaultOrder order;
  if (!order.ParseFromArray(message.data(), message.size())) return;
  // The store gives a run its serial, and an earlier run's faults may be keeping it down.
  if (order.stops()) stopper_ = sender;
  if (order.serial() == kNoSerial) {
    if (!order.stops()) suitor_ = sender;
    return;
  }
  if (order.serial() < serial_) return;
  owner_ = sender;
  if (std::exchange(serial_, order.serial()) < order.serial()) {
    is_stopped_ = false;
    // The earlier run's towers may not hear of this one, and play on.
    if (node_.is_struck()) {
      confess();
      lift();
    }
  }
  is_stopped_ = is_stopped_ || order.stops();
  if (order.run() == 0 || is_stopped_) return;
  const Instant now = BootClock::now();
  const Duration sent_at(order.sent_at_ns());
  const Duration time = clock_.date(order.run(), sent_at, now);
  const Duration on_its_way = time - sent_at;
  if (!is_fault(order) || on_its_way >= bounded(order.seconds_on_air())) return;
  if (recorder_.run() != order.run()) {
    confession_.reset();
    has_lifted_ = false;
  }
  last_deadline_ = now + bounded(order.seconds_on_air()) - on_its_way;
  node_.strike(static_cast<FaultKind>(order.kind()), bounded(order.seconds()));
  if (!follower_) follower_.emplace(loop_, network_, layout_, nullptr);
  const auto until = [&](double seconds) {
    return std::clamp(bounded(seconds) - on_its_way, Duration::zero(), bounded(order.seconds()));
  };
  recorder_.struck(order.run(), {time, order.index()}, until(order.seconds_of_blocks()),
                   until(order.seconds_on_air()));
}

void FaultOrders::review() {
  lift_if_asked();
  tell_state();
  if (node_.is_struck()) next_review_ = loop_.after(kBeat, [this] { review(); });
}

// A run with no serial may yet be refused, so it gets no say while the faults' own run is driven.
void FaultOrders::lift_if_asked() {
  const bool is_asked = is_there(stopper_) || (is_there(suitor_) && !is_there(owner_));
  if (!node_.is_struck() || !is_asked) {
    if (!has_lifted_) confession_.reset();
    return;
  }
  // A collector may be needed for the receipts, and no slot passes through it.
  if (confess() || self_.role == RoleKind::kCollector) lift();
}

bool FaultOrders::confess() {
  if (BootClock::now() >= last_deadline_) return true;
  if (!confession_) {
    const RunId run = recorder_.run();
    spdlog::info("telling the collectors that the fault of run {:016x} is lifted", run);
    confession_.emplace(network_, layout_, kSupervisorService,
                        std::vector{supervisors_report(run, {.fault_lifted_at = self_.name()})},
                        [this] { review(); });
  }
  return confession_->receipts() >= kCopiesToAcknowledge;
}

void FaultOrders::lift() {
  has_lifted_ = true;
  recorder_.lifted();
  node_.lift_faults();
}

void FaultOrders::tell_state() {
  wire::SupervisorState state;
  state.set_serial(serial_);
  state.set_is_struck(node_.is_struck());
  state.set_is_held(node_.is_struck() && is_there(owner_));
  state.set_is_stopped(is_stopped_);
  state.set_run(recorder_.run());
  if (const Instant now = BootClock::now(); node_.is_struck() && now < last_deadline_) {
    state.set_seconds_on_air(std::chrono::ceil<std::chrono::seconds>(last_deadline_ - now).count());
  }
  for (const FaultRecord& record : recorder_.records()) {
    wire::SupervisorState::Fault& fault = *state.add_faults();
    fault.set_index(record.index);
    fault.set_at_ns(record.at.count());
    fault.set_has_lasted(record.has_lasted);
  }
  if (std::exchange(told_, state.SerializeAsString()) == told_) return;
  for (const std::shared_ptr<Link>& link : operators_) link->send(told_);
}

}  // namespace layercast::inline control
