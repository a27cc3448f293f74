#include "cluster/control/supervisor/supervisor.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <tuple>

#include "cluster/control/control.pb.h"
#include "cluster/control/registry/follower.h"
#include "cluster/control/stop_request.h"
#include "cluster/control/supervisor/fault_orders.h"
#include "cluster/control/supervisor/host_ward.h"
#include "cluster/control/supervisor/lone_network.h"
#include "cluster/control/supervisor/supervised_node.h"
#include "cluster/feed/protocol/message.h"
#include "cluster/feed/timing.h"
#include "os/companion.h"
#include "os/fatal_signals.h"
#include "os/programs.h"
#include "os/restart.h"

namespace layercast::inline control {
namespace {

constexpr const char* kService = "faults";
// A start that fails tries for so long to reach the collectors.
constexpr Duration kTimeToShow = std::chrono::seconds(1);

static_assert(static_cast<int>(FaultKind::kKill) == wire::FaultOrder::KILL &&
              static_cast<int>(FaultKind::kRestart) == wire::FaultOrder::RESTART &&
              static_cast<int>(FaultKind::kPause) == wire::FaultOrder::PAUSE &&
              static_cast<int>(FaultKind::kCut) == wire::FaultOrder::CUT);

void finish_telling(Loop& loop, const HostWard& ward) {
  loop.run_until([&] { return !ward.is_telling(); }, kLinkTimeout);
}

bool is_supervised() {
  std::error_code ignored;
  return std::filesystem::equivalent(fmt::format("/proc/{}/exe", getppid()), kThisImage, ignored);
}

// A ward outside a supervisor.
struct LoneWard : LoneNetwork {
  explicit LoneWard(const NodeRequest& request, Instant now = BootClock::now())
      : LoneNetwork(request),
        made_at(now),
        ward(network, cluster.layout(), request.data_directory) {}

  void get_on_the_roll() {
    const Duration left = made_at + kTimeToShow - BootClock::now();
    if (left > Duration::zero()) loop.run_until([this] { return ward.is_on_the_roll(); }, left);
  }

  Instant made_at;
  HostWard ward;
};

void accompany_host(const NodeRequest& request, const AwaitParting& await_parting) {
  const std::future<void> parted = std::async(std::launch::async, await_parting);
  parted.wait_for(kTimeToResume);  // Its handshakes would take the CPU from the host.
  LoneWard lone(request);
  const std::future<void> parting = std::async(std::launch::async, [&] {
    parted.wait();
    lone.loop.post([&] { lone.loop.stop(); });
  });
  lone.loop.run();
  lone.ward.note_death();
  lone.get_on_the_roll();
  finish_telling(lone.loop, lone.ward);
}

}  // namespace

ExitStatus supervise_node(NodeRequest request) {
  HoldupWatch watch(request);
  ClusterDirectory cluster = ClusterDirectory::open(request.cluster);
  const Descriptor ports = place_node(cluster, request);
  const Node& self = node_named(cluster, request.name);
  if (ports) request.port = self.first_port;
  spdlog::set_default_logger(spdlog::stderr_logger_mt(request.name + " supervisor"));

  Loop loop;
  const StopRequest stop(loop);
  Network network(loop, cluster.keys_of(request.name));
  network.listen(self, Port::kSupervisor);

  std::optional<RegistryFollower> follower;
  std::optional<HostWard> ward;
  if (self.role == RoleKind::kHost) {
    follower.emplace(loop, network, cluster.layout(), nullptr);
    ward.emplace(network, cluster.layout(), request.data_directory);
  }

  ExitStatus status = ExitStatus::kSuccess;
  SupervisedNode node(loop, request, {}, [&](const Ending& ending) {
    if (ward) ward->note_death();
    if (ending.exit_status == static_cast<int>(ExitStatus::kBadInput)) {
      status = ExitStatus::kBadInput;  // The node has said why, and would only say it again.
      loop.stop();
    } else {
      spdlog::warn("the node {}, and starts again", ending.describe());
    }
  });
  watch.end();
  // The node would die with this process, and a host would then pass for absent.
  const Restart restart;
  const OnFatalSignal crash([&] {
    constexpr std::string_view kWords = "The supervisor crashed, and starts again.\n";
    std::ignore = write(STDERR_FILENO, kWords.data(), kWords.size());
    node.abort();
    restart.now();
  });
  const auto collect_endings = [&] {
    collect_children([&](pid_t pid) {
      const bool is_node = node.is(pid);
      if (is_node) node.check();
      return is_node;
    });
  };
  const Subscription endings = loop.on_signal(SIGCHLD, collect_endings);
  loop.post(collect_endings);

  OrderClock clock(loop);
  const Subscription readings = network.serve(kTimeService, [&](std::unique_ptr<Link> link) {
    if (link->peer() == kOperator) clock.serve(std::move(link));
  });
  FaultOrders orders(loop, network, cluster.layout(), self, node, clock);
  const Subscription service = network.serve(kService, [&](std::unique_ptr<Link> link) {
    if (link->peer() == kOperator) orders.serve(std::move(link));
  });
  try {
    loop.run();
  } catch (const std::exception&) {
    std::terminate();  // Unwinding would ask the node to end, and a host would say goodbye.
  }
  if (ward) finish_telling(loop, *ward);
  return status;
}

Descriptor accompany_if_needed(const NodeRequest& request) {
  if (!is_host(request) || is_supervised()) return Descriptor();
  return start_companion(std::bind_front(accompany_host, request));
}

void show_failed_supervisor(const NodeRequest& request) {
  try {
    LoneWard(request).get_on_the_roll();
  } catch (const std::exception& error) {
    spdlog::debug("the collectors were not told of this start: {}", error.what());
  }
}

SupervisorLinks::SupervisorLinks(Network& network, const Layout& layout) {
  for (const Node& node : layout.nodes) {
    Supervisor& one = supervisors_[node.name()];
    one.role = node.role;
    one.link = network.dial(node, kService,
                            {.opened = [this, &one] { greet(one); },
                             .received = [this, &one](std::string_view state) { hear(one, state); },
                             .closed = [&one] { one.state.reset(); }},
                            Port::kSupervisor);
  }
}

void SupervisorLinks::hear(Supervisor& supervisor, std::string_view message) {
  wire::SupervisorState state;
  if (!state.ParseFromArray(message.data(), message.size())) return;
  supervisor.state = {state.serial(),     state.is_struck(), state.is_held(),
                      state.is_stopped(), state.run(),       state.seconds_on_air()};
  if (state.is_struck()) struck_.insert(supervisor.link->peer());
  if (!recorded_ || state.run() != run_) return;
  for (const wire::SupervisorState::Fault& fault : state.faults()) {
    recorded_(supervisor.link->peer(),
              {Duration(fault.at_ns()), fault.index(), fault.has_lasted()});
  }
}

std::size_t SupervisorLinks::unheard() const {
  return std::ranges::count_if(supervisors_, [](const auto& one) { return !one.second.state; });
}

bool SupervisorLinks::is_held(const Node& node) const {
  const std::optional<State>& state = supervisors_.at(node.name()).state;
  return state && state->is_held;
}

std::optional<std::pair<RunId, std::uint32_t>> SupervisorLinks::striking_run() const {
  for (const auto& [name, one] : supervisors_) {
    if (one.state && one.state->seconds_on_air > 0)
      return std::pair(one.state->run, one.state->seconds_on_air);
  }
  return std::nullopt;
}

bool SupervisorLinks::is_stopped() const {
  return serial_ > kNoSerial && std::ranges::any_of(supervisors_, [this](const auto& entry) {
           const auto& [role, state, link] = entry.second;
           return role != RoleKind::kHost && state && state->is_stopped && state->serial >= serial_;
         });
}

std::optional<std::string> SupervisorLinks::yet_to_obey() const {
  for (const auto& [name, one] : supervisors_) {
    if (one.state && (one.state->is_struck || one.state->serial < serial_)) return name;
  }
  return std::nullopt;
}

void SupervisorLinks::lift_faults(const std::set<RoleKind>& except) {
  spared_ = except;
  claim(kNoSerial);
}

void SupervisorLinks::stop_faults() {
  stops_ = true;
  lift_faults();
}

void SupervisorLinks::claim(std::uint64_t serial) {
  serial_ = serial;
  for (const auto& [name, one] : supervisors_) greet(one);
}

void SupervisorLinks::greet(const Supervisor& supervisor) const {
  if (!serial_ || spared_.contains(supervisor.role)) return;
  wire::FaultOrder greeting;
  greeting.set_serial(*serial_);
  greeting.set_stops(stops_);
  supervisor.link->send(greeting.SerializeAsString());
}

void SupervisorLinks::follow(RunId run, Recorded recorded) {
  run_ = run;
  recorded_ = std::move(recorded);
}

bool SupervisorLinks::send(const std::string& node, Duration now,
                           const std::optional<Strike>& strike) {
  wire::FaultOrder order;
  order.set_serial(serial_.value_or(kNoSerial));
  order.set_run(run_);
  order.set_sent_at_ns(now.count());
  if (strike) {
    order.set_index(strike->index);
    order.set_kind(static_cast<wire::FaultOrder::Kind>(strike->kind));
    order.set_seconds(to_seconds(strike->length));
    order.set_seconds_of_blocks(to_seconds(strike->to_last_block));
    order.set_seconds_on_air(to_seconds(strike->to_last_deadline));
  }
  Link& link = *supervisors_.at(node).link;
  link.send(order.SerializeAsString());
  return link.is_open();
}

}  // namespace layercast::inline control
