#include "cluster/control/status/status.h"

#include <unistd.h>

#include <algorithm>
#include <system_error>

#include "cluster/control/control.pb.h"
#include "cluster/control/status/machine_messages.h"
#include "os/machine.h"
#include "os/random_id.h"

namespace layercast::inline control {
namespace {

constexpr const char* kService = "status";
constexpr Duration kBeat = std::chrono::milliseconds(200);

// Up to the last that has an address. A node need not list the others, which say where they are.
std::uint32_t hosts_to_list(const Layout& layout) {
  std::vector<Node> hosts = layout.with_role(RoleKind::kHost);
  std::erase_if(hosts, [](const Node& host) { return host.address.empty(); });
  return hosts.empty() ? 0 : hosts.back().index + 1;
}

std::string serialize(const TrialOrder& order) {
  wire::TrialOrder message;
  message.set_run(order.run);
  message.set_settings(order.settings);
  message.set_force(order.force);
  if (order.timing) {
    wire::TrialOrder::Timing& timing = *message.mutable_timing();
    timing.set_plan(order.timing->plan);
    timing.set_phones(order.timing->share.phones);
    timing.set_receivers(order.timing->share.receivers);
    timing.set_may_share_cores(order.timing->share.may_share_cores);
    timing.set_plan_for_a_phone(order.timing->plan_for_a_phone);
    timing.set_beside_a_run(order.timing->beside_a_run);
  }
  return message.SerializeAsString();
}

TrialOrder order_in(const wire::TrialOrder& message) {
  TrialOrder order{message.run(), message.settings(), message.force()};
  if (message.has_timing()) {
    const wire::TrialOrder::Timing& timing = message.timing();
    order.timing = {timing.plan(),
                    timing.plan_for_a_phone(),
                    {timing.phones(), timing.receivers(), timing.may_share_cores()},
                    timing.beside_a_run()};
  }
  return order;
}

wire::NodeStatus::TrialResult trial_message(const TrialResult& result) {
  wire::NodeStatus::TrialResult message;
  message.set_run(result.run);
  message.set_obstacle(result.obstacle);
  message.set_most_receivers(result.most_receivers);
  if (result.speed) *message.mutable_speed() = message_of(*result.speed);
  return message;
}

wire::NodeStatus::RunOnAir run_message(const RunOnAir& run) {
  wire::NodeStatus::RunOnAir message;
  message.set_name(run.name);
  message.set_segment(run.segment);
  message.set_segments(run.segments);
  message.set_segment_ms(run.segment_ms);
  message.set_owner(run.owner);
  return message;
}

RunOnAir run_in(const wire::NodeStatus::RunOnAir& message) {
  return {message.name(), message.segment(), message.segments(), message.segment_ms(),
          message.owner()};
}

void drop_what_other_roles_say(RoleKind role, wire::NodeStatus& status) {
  if (role != RoleKind::kTower) {
    status.clear_sent();
    status.clear_next_slot();
    status.clear_hindrance();
    status.clear_serial();
    status.clear_highest_serial();
    status.clear_on_air();
    status.clear_stopped();
    status.clear_awaits_seals();
    status.clear_run_to_come();
  }
  if (role == RoleKind::kCollector) status.clear_run_on_air();
  if (role != RoleKind::kStore) status.clear_finished_run();
  if (role != RoleKind::kHost) {
    status.clear_standstills();
    status.clear_most_receivers();
  }
}

}  // namespace

StatusService::StatusService(const NodeContext& context, Role& role)
    : context_(context),
      role_(role),
      start_(random_id()),
      hosts_(context.layout.with_role(RoleKind::kHost).size()) {
  service_ = context.network.serve(kService, [this](std::unique_ptr<Link> link) {
    if (link->peer() != kOperator) return;
    resources_ = own_resources(context_.data_directory);
    Caller& caller = callers_.emplace_back();
    caller.link = std::move(link);
    caller.link->set_handlers(
        {.received = [this, &caller](std::string_view message) { hear_order(caller, message); }});
    publish();
  });
  beat_ = context.loop.every(kBeat, [this] { publish(); });
  role.on_urgent_status([this] { publish(); });
}

void StatusService::publish() {
  RoleStatus status = role_.status();
  if (std::string trouble = disk_.trouble(); !trouble.empty()) {
    status.trouble = std::move(trouble);
    status.is_deaf = false;
  }
  ready_.Set(status.trouble.empty() ? 1 : 0);
  wire::NodeStatus message;
  message.set_start(start_);
  message.set_pid(getpid());
  message.set_data_directory(context_.data_directory);
  message.set_run(status.run);
  message.set_serial(status.serial);
  message.set_highest_serial(status.highest_serial);
  message.set_most_receivers(status.most_receivers);
  message.set_on_air(status.on_air);
  message.set_is_deaf(status.is_deaf);
  message.set_ready(status.ready);
  message.set_obstacle(status.obstacle);
  message.set_finished_run(status.finished_run);
  message.set_trouble(status.trouble);
  message.set_stopped(status.stopped);
  message.set_awaits_seals(status.awaits_seals);
  if (status.run_on_air) *message.mutable_run_on_air() = run_message(*status.run_on_air);
  if (status.run_to_come) *message.mutable_run_to_come() = run_message(*status.run_to_come);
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
  message.set_hosts(hosts_);
  *message.mutable_resources() = message_of(resources_);

  callers_.remove_if([](const Caller& caller) { return !caller.link->is_open(); });
  for (Caller& caller : callers_) {
    *message.mutable_trial() = trial_message(caller.trial ? caller.trial->result : TrialResult());
    const std::string before = std::exchange(caller.told, message.SerializeAsString());
    if (caller.told != before) caller.link->send(caller.told);
  }
}

void StatusService::hear_order(Caller& caller, std::string_view message) {
  wire::TrialOrder heard;
  if (!heard.ParseFromArray(message.data(), message.size())) return;
  const bool is_new = !trials_.contains(heard.run());
  if (is_new) {
    std::erase_if(trials_, [](const auto& entry) { return entry.second.use_count() == 1; });
    trials_[heard.run()] = std::make_shared<Trial>();
  }
  caller.trial = trials_.at(heard.run());
  if (is_new || (heard.has_timing() && !caller.trial->is_timing)) {
    caller.trial->is_timing = heard.has_timing();
    carry_out(order_in(heard), caller.trial);
  }
}

void StatusService::carry_out(const TrialOrder& order, const std::shared_ptr<Trial>& trial) {
  try {
    if (!worker_) worker_.emplace(context_.loop);
  } catch (const std::system_error& refusal) {
    trial->result = {order.run, std::string("cannot start a thread: ") + refusal.what()};
    return;
  }
  const auto result = std::make_shared<TrialResult>();
  const auto job = [this, result, order, cores = last_cores_] {
    *result = try_run(order, context_.self, context_.data_directory, cores);
  };
  worker_->submit(job, [this, result, trial] {
    trial->result = *result;
    if (const auto& speed = result->speed) last_cores_ = speed->cores;
    publish();
  });
}

StatusMonitor::StatusMonitor(Network& network, const Layout& layout, Changed changed)
    : changed_(std::move(changed)), hosts_(hosts_to_list(layout)) {
  for (const Node& node : layout.nodes) nodes_.push_back({.node = node});
  for (NodeState& state : nodes_) {
    const auto opened = [this, node = links_.size()] { send_order(node); };
    const auto received = [this, &state](std::string_view message) { hear(state, message); };
    const auto closed = [this, &state, node = links_.size()] {
      NodeState now = state;
      now.silence = links_[node]->last_silence();
      now.reachable = false;
      update(state, now);
    };
    const auto refused = [&state](std::string_view reason) { state.conflict = reason; };
    links_.push_back(network.dial(
        state.node, kService,
        {.opened = opened, .received = received, .closed = closed, .refused = refused}));
  }
}

void StatusMonitor::order_trial(const TrialOrder& order) {
  if (!order_.empty()) return;
  order_ = serialize(order);
  for (std::size_t node = 0; node < nodes_.size(); ++node) send_order(node);
}

void StatusMonitor::order_once(std::size_t node, const TrialOrder& order) {
  links_[node]->send(serialize(order));
}

void StatusMonitor::send_order(std::size_t node) {
  if (!order_.empty() && follows_runs(nodes_[node].node.role)) links_[node]->send(order_);
}

void StatusMonitor::hear(NodeState& state, std::string_view message) {
  wire::NodeStatus heard;
  if (!heard.ParseFromArray(message.data(), message.size())) return;
  drop_what_other_roles_say(state.node.role, heard);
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
  now.status.on_air = heard.on_air();
  now.status.is_deaf = heard.is_deaf();
  now.status.trouble = heard.trouble();
  now.status.finished_run = heard.finished_run();
  now.status.stopped = heard.stopped();
  now.status.awaits_seals = heard.awaits_seals();
  if (heard.has_run_on_air()) now.status.run_on_air = run_in(heard.run_on_air());
  if (heard.has_run_to_come()) now.status.run_to_come = run_in(heard.run_to_come());
  now.trial = {heard.trial().run(), heard.trial().obstacle(), heard.trial().most_receivers()};
  if (heard.trial().has_speed()) now.trial.speed = speed_in(heard.trial().speed());
  if (heard.has_resources()) now.resources = resources_in(heard.resources());
  now.is_misled = heard.hosts() < hosts_;
  update(state, std::move(now));
}

void StatusMonitor::update(NodeState& state, NodeState now) {
  const NodeState before = std::exchange(state, std::move(now));
  if (changed_) changed_(before, state);
}

}  // namespace layercast::inline control
