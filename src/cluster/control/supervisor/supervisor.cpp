#include "cluster/control/supervisor/supervisor.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <list>

#include "cluster/control/control.pb.h"
#include "cluster/control/stop_request.h"
#include "cluster/control/supervisor/supervised_node.h"

namespace layercast::inline control {
namespace {

constexpr const char* kService = "faults";
constexpr double kLongestFaultSeconds = 1e7;

static_assert(static_cast<int>(FaultKind::kKill) == wire::FaultOrder::KILL &&
              static_cast<int>(FaultKind::kRestart) == wire::FaultOrder::RESTART &&
              static_cast<int>(FaultKind::kPause) == wire::FaultOrder::PAUSE &&
              static_cast<int>(FaultKind::kCut) == wire::FaultOrder::CUT);

void obey(std::string_view message, SupervisedNode& node) {
  wire::FaultOrder order;
  if (order.ParseFromArray(message.data(), message.size()) &&
      wire::FaultOrder::Kind_IsValid(order.kind()) && order.seconds() >= 0) {
    node.strike(static_cast<FaultKind>(order.kind()),
                from_seconds(std::min(order.seconds(), kLongestFaultSeconds)));
  }
}

}  // namespace

ExitStatus supervise_node(const NodeRequest& request) {
  const ClusterDirectory cluster = ClusterDirectory::open(request.cluster);
  const Node& self = node_named(cluster, request.name);
  spdlog::set_default_logger(spdlog::stderr_logger_mt(request.name + " supervisor"));

  Loop loop;
  const StopRequest stop(loop);
  Network network(loop, cluster.keys_of(request.name));
  network.listen(self, Port::kSupervisor);

  ExitStatus status = ExitStatus::kSuccess;
  SupervisedNode node(loop, request, {}, [&](const Ending& ending) {
    if (ending.exit_status == static_cast<int>(ExitStatus::kBadInput)) {
      status = ExitStatus::kBadInput;  // The node has said why, and would only say it again.
      loop.stop();
    } else {
      spdlog::warn("the node {}, and starts again", ending.describe());
    }
  });
  const Subscription endings = loop.on_signal(SIGCHLD, [&] { node.check(); });
  loop.post([&] { node.check(); });

  std::list<std::unique_ptr<Link>> operators;
  const Subscription service = network.serve(kService, [&](std::unique_ptr<Link> link) {
    if (link->peer() != kOperator) return;
    link->set_handlers({.received = [&](std::string_view message) { obey(message, node); }});
    operators.remove_if([](const auto& old) { return !old->is_open(); });
    operators.push_back(std::move(link));
  });
  loop.run();
  return status;
}

SupervisorLinks::SupervisorLinks(Network& network, const Layout& layout,
                                 const std::vector<Fault>& faults) {
  for (const Fault& fault : faults) {
    std::unique_ptr<Link>& link = links_[fault.node];
    if (!link) link = network.dial(*layout.find(fault.node), kService, {}, Port::kSupervisor);
  }
}

bool SupervisorLinks::strike(const Fault& fault) {
  wire::FaultOrder order;
  order.set_kind(static_cast<wire::FaultOrder::Kind>(fault.kind));
  order.set_seconds(fault.for_s);
  Link& link = *links_.at(fault.node);
  link.send(order.SerializeAsString());
  return link.is_open();
}

}  // namespace layercast::inline control
