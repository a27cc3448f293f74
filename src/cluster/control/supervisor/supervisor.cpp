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
#include "cluster/control/supervisor/host_ward.h"
#include "cluster/control/supervisor/supervised_node.h"
#include "os/companion.h"
#include "os/fatal_signals.h"
#include "os/programs.h"
#include "os/restart.h"

namespace layercast::inline control {
namespace {

constexpr const char* kService = "faults";
constexpr std::uint64_t kNoSerial = 0;
constexpr double kLongestFaultSeconds = 1e7;

static_assert(static_cast<int>(FaultKind::kKill) == wire::FaultOrder::KILL &&
              static_cast<int>(FaultKind::kRestart) == wire::FaultOrder::RESTART &&
              static_cast<int>(FaultKind::kPause) == wire::FaultOrder::PAUSE &&
              static_cast<int>(FaultKind::kCut) == wire::FaultOrder::CUT);

// Strikes a node for the latest run that it has heard of.
class FaultOrders {
 public:
  explicit FaultOrders(SupervisedNode& node) : node_(node) {}

  void obey(const std::weak_ptr<Link>& sender, std::string_view message) {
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
    if (order.has_kind() && wire::FaultOrder::Kind_IsValid(order.kind()) && order.seconds() >= 0) {
      node_.strike(static_cast<FaultKind>(order.kind()),
                   from_seconds(std::min(order.seconds(), kLongestFaultSeconds)));
    }
  }

  // A run with no serial may yet be refused, so it gets no say while the faults' own run is driven.
  void lift_if_abandoned() {
    if (is_there(suitor_) && !is_there(owner_)) node_.lift_faults();
  }

 private:
  static bool is_there(const std::weak_ptr<Link>& sender) {
    const std::shared_ptr<Link> link = sender.lock();
    return link && link->is_open();
  }

  SupervisedNode& node_;
  std::uint64_t serial_ = 0;
  std::weak_ptr<Link> owner_;   // The operator of the run with that serial.
  std::weak_ptr<Link> suitor_;  // The last that asked with none.
};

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

  FaultOrders orders(node);
  std::list<std::shared_ptr<Link>> operators;
  const auto tell_if_struck = [&](Link& link) {
    if (node.is_struck()) link.send({});
  };
  const auto obey = [&](const std::weak_ptr<Link>& sender, std::string_view message) {
    orders.obey(sender, message);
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

void SupervisorLinks::lift_faults(std::optional<RoleKind> only) {
  spared_.clear();
  for (const Node& node : layout_.nodes) {
    if (only && node.role != *only) spared_.insert(node.name());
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

bool SupervisorLinks::strike(const Fault& fault, Duration longest) {
  wire::FaultOrder order;
  order.set_serial(serial_.value_or(kNoSerial));
  order.set_kind(static_cast<wire::FaultOrder::Kind>(fault.kind));
  order.set_seconds(std::min(fault.for_s, to_seconds(longest)));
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
