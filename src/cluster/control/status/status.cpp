#include "cluster/control/status/status.h"

#include <unistd.h>

#include "cluster/control/control.pb.h"
#include "os/random_id.h"

namespace layercast::inline control {
namespace {

constexpr const char* kService = "status";
constexpr Duration kBeat = std::chrono::milliseconds(200);

}  // namespace

StatusService::StatusService(const NodeContext& context, Role& role)
    : context_(context), role_(role), start_(random_id()) {
  service_ = context.network.serve(kService, [this](std::unique_ptr<Link> link) {
    if (link->peer() != kOperator) return;
    publish();
    link->send(published_);
    links_.push_back(std::move(link));
  });
  beat_ = context.loop.every(kBeat, [this] { publish(); });
  role.on_urgent_status([this] { publish(); });
}

void StatusService::publish() {
  const RoleStatus status = role_.status();
  wire::NodeStatus message;
  message.set_start(start_);
  message.set_pid(getpid());
  message.set_data_directory(context_.data_directory);
  message.set_run(status.run);
  message.set_serial(status.serial);
  message.set_highest_serial(status.highest_serial);
  message.set_most_receivers(status.most_receivers);
  message.set_ready(status.ready);
  message.set_obstacle(status.obstacle);
  for (const Range range : status.airing.sent.ranges()) {
    wire::NodeStatus::Slots& slots = *message.add_sent();
    slots.set_begin(range.begin);
    slots.set_end(range.end);
  }
  message.set_next_slot(status.airing.next_slot);
  message.set_hindrance(status.airing.hindrance);
  for (const Standstill& standstill : status.standstills) {
    wire::NodeStatus::Standstill& told = *message.add_standstills();
    told.set_from_ns(standstill.from.count());
    told.set_to_ns(standstill.to.count());
  }

  links_.remove_if([](const auto& link) { return !link->is_open(); });
  if (std::exchange(published_, message.SerializeAsString()) == published_) return;
  for (const auto& link : links_) link->send(published_);
}

StatusMonitor::StatusMonitor(Network& network, const Layout& layout, Changed changed)
    : changed_(std::move(changed)) {
  for (const Node& node : layout.nodes) nodes_.push_back({.node = node});
  for (NodeState& state : nodes_) {
    const auto received = [this, &state](std::string_view message) { hear(state, message); };
    const auto closed = [this, &state] {
      NodeState now = state;
      now.reachable = false;
      update(state, now);
    };
    const auto refused = [&state](std::string_view reason) { state.conflict = reason; };
    links_.push_back(network.dial(state.node, kService,
                                  {.received = received, .closed = closed, .refused = refused}));
  }
}

void StatusMonitor::hear(NodeState& state, std::string_view message) {
  wire::NodeStatus heard;
  if (!heard.ParseFromArray(message.data(), message.size())) return;
  Airing airing{.next_slot = heard.next_slot(), .hindrance = heard.hindrance()};
  for (const auto& slots : heard.sent()) airing.sent.add({slots.begin(), slots.end()});
  NodeState now{.node = state.node,
                .reachable = true,
                .start = heard.start(),
                .pid = heard.pid(),
                .data_directory = heard.data_directory(),
                .status = {heard.run(), heard.ready(), heard.obstacle(), airing, heard.serial()}};
  for (const auto& told : heard.standstills()) {
    now.status.standstills.push_back({Duration(told.from_ns()), Duration(told.to_ns())});
  }
  now.status.highest_serial = heard.highest_serial();
  now.status.most_receivers = heard.most_receivers();
  update(state, std::move(now));
}

void StatusMonitor::update(NodeState& state, NodeState now) {
  const NodeState before = std::exchange(state, std::move(now));
  changed_(before, state);
}

}  // namespace layercast::inline control
