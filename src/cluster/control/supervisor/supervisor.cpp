#include "cluster/control/supervisor/supervisor.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <future>
#include <list>
#include <tuple>

#include "cluster/control/control.pb.h"
#include "cluster/control/registry/follower.h"
#include "cluster/control/stop_request.h"
#include "cluster/control/supervisor/fault_orders.h"
#include "cluster/control/supervisor/host_ward.h"
#include "cluster/control/supervisor/supervised_node.h"
#include "os/companion.h"
#include "os/fatal_signals.h"
#include "os/programs.h"
#include "os/restart.h"

namespace layercast::inline control {
namespace {

constexpr const char* kService = "faults";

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

void accompany_host(const NodeRequest& request, const AwaitParting& await_parting) {
  const ClusterDirectory cluster = ClusterDirectory::open(request.cluster);
  Loop loop;
  Network network(loop, cluster.keys_of(request.name));
  const RegistryFollower follower(loop, network, cluster.layout(), nullptr);
  HostWard ward(network, cluster.layout(), request.data_directory);
  const std::future<void> parting = std::async(std::launch::async, [&] {
    await_parting();
    loop.post([&] { loop.stop(); });
  });
  loop.run();
  ward.note_death();
  finish_telling(loop, ward);
}

}  // namespace

ExitStatus supervise_node(NodeRequest request) {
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

  FaultOrders orders(loop, network, cluster.layout(), self, node);
  std::list<std::shared_ptr<Link>> operators;
  const auto tell_if_struck = [&](Link& link) {
    if (node.is_struck()) link.send({});
  };
  const auto obey = [&](const std::weak_ptr<Link>& sender, std::string_view message) {
    orders.obey(sender, message);
    if (orders.are_abandoned()) return;
    for (const std::shared_ptr<Link>& link : operators) tell_if_struck(*link);
  };
  const Subscription service = network.serve(kService, [&](std::shared_ptr<Link> link) {
    if (link->peer() != kOperator) return;
    link->set_handlers({.received = std::bind_front(obey, std::weak_ptr(link)),
                        .closed = [&] { orders.lift_if_abandoned(); }});
    tell_if_struck(*link);
    operators.remove_if([](const auto& old) { return !old->is_open(); });
    operators.push_back(std::move(link));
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
  if (!request.name.starts_with(name_of(RoleKind::kHost)) || is_supervised()) return Descriptor();
  return start_companion(std::bind_front(accompany_host, request));
}

SupervisorLinks::SupervisorLinks(Network& network, const Layout& layout) : layout_(layout) {
  for (const Node& node : layout.nodes) {
    std::unique_ptr<Link>& link = links_[node.name()];
    link = network.dial(node, kService,
                        {.opened = [this, &link] { greet(*link); },
                         .received =
                             [this, &link](std::string_view /*empty*/) {
                               (serial_ == kNoSerial ? held_ : struck_).insert(link->peer());
                             }},
                        Port::kSupervisor);
  }
}

void SupervisorLinks::lift_faults(const std::set<RoleKind>& except) {
  spared_.clear();
  for (const Node& node : layout_.nodes) {
    if (except.contains(node.role)) spared_.insert(node.name());
  }
  claim(kNoSerial);
}

bool SupervisorLinks::is_held(const Node& node) const {
  return serial_ == kNoSerial && held_.contains(node.name());
}

void SupervisorLinks::claim(std::uint64_t serial) {
  serial_ = serial;
  for (const auto& [name, link] : links_) greet(*link);
}

void SupervisorLinks::greet(Link& link) const {
  if (!serial_ || spared_.contains(link.peer())) return;
  wire::FaultOrder greeting;
  greeting.set_serial(*serial_);
  link.send(greeting.SerializeAsString());
}

bool SupervisorLinks::strike(const Fault& fault, RunId run, Instant last_deadline,
                             Instant latest_end) {
  const auto seconds_to = [](Instant end) {
    return std::max(to_seconds(end - BootClock::now()), 0.0);
  };
  wire::FaultOrder order;
  order.set_serial(serial_.value_or(kNoSerial));
  order.set_kind(static_cast<wire::FaultOrder::Kind>(fault.kind));
  order.set_seconds(std::min(fault.for_s, seconds_to(latest_end)));
  order.set_run(run);
  order.set_seconds_on_air(seconds_to(last_deadline));
  Link& link = *links_.at(fault.node);
  link.send(order.SerializeAsString());
  return link.is_open();
}

bool SupervisorLinks::in_touch_since(const std::string& node, Instant since) const {
  const Link& link = *links_.at(node);
  return link.is_open() && link.connected_at() <= since &&
         link.heard_at() > BootClock::now() - kLinkTimeout;
}

}  // namespace layercast::inline control
