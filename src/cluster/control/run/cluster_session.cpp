#include "cluster/control/run/cluster_session.h"

#include <algorithm>
#include <utility>

#include "cluster/control/run/kept_runs.h"
#include "os/random_id.h"

namespace layercast::inline control {
namespace {

using namespace std::chrono_literals;

// How long a run that could go on waits for the next of its spare nodes.
constexpr Duration kWaitForSpares = 4s;

}  // namespace

ClusterSession::ClusterSession(const ClusterDirectory& cluster, RehearsalOptions options,
                               std::uint32_t spare_hosts)
    : cluster_(cluster),
      options_(std::move(options)),
      network_(loop_, cluster.keys_of(kOperator)),
      monitor_(network_, cluster.layout(),
               [this](const NodeState& before, const NodeState& after) {
                 if (changed_) changed_(before, after);
               }),
      stage_{.spare_hosts = spare_hosts} {}

HostSpeeds ClusterSession::time_hosts(const Planner& planner,
                                      std::optional<std::uint32_t> receivers_per_host) {
  const std::uint64_t trial = random_id();
  const std::string order = trial_order(
      trial, planner, cluster_.layout().with_role(RoleKind::kHost).size(), receivers_per_host);
  // Hosts that share a machine must all be at work together.
  gather("Nodes in reach");
  stage_.trial = trial;
  monitor_.tell_hosts(order);
  const std::vector<std::uint32_t> away = gather("Nodes timed").hosts_away;
  monitor_.tell_hosts({});

  HostSpeeds speeds;
  for (const NodeState& state : nodes()) {
    if (state.node.role == RoleKind::kHost) speeds.emplace_back(state.speed);
  }
  for (const std::uint32_t host : away) speeds[host].reset();
  return speeds;
}

std::vector<std::uint32_t> ClusterSession::prepare(const RunSettings& settings) {
  stage_.run = settings.id;
  stage_.left_out = settings.assignment().left_out();
  publish(settings);
  Readiness result = gather("Nodes ready");
  std::erase_if(result.hosts_away, [this](std::uint32_t host) { return stage_.leaves_out(host); });
  if (!result.hosts_away.empty()) {
    options_.announce("Dealing the phones again, since " + result.missing + ".");
  } else if (!result.missing.empty()) {
    options_.announce("Starting although " + result.missing + ".");
  }
  return result.hosts_away;
}

Readiness ClusterSession::unhindered_state() const {
  Readiness result = state();
  if (!result.obstacle.empty()) throw MachineFailure(result.obstacle);
  return result;
}

void ClusterSession::await(const std::function<bool()>& done) {
  while (!done()) {
    if (loop_.run_until([this] { return stop_.made(); }, 20ms)) {
      throw MachineFailure("interrupted before air time");
    }
  }
}

// A node that has never answered is waited for only once.
Readiness ClusterSession::gather(std::string_view task) {
  const bool first = !std::exchange(gathered_before_, true);
  const Instant limit = BootClock::now() + options_.patience;
  Instant last_arrival = BootClock::now();
  std::size_t most_ready = 0;
  Readiness result;
  await([&] {
    result = unhindered_state();
    options_.progress(task, result.ready, nodes().size());
    const Instant now = BootClock::now();
    if (result.ready > most_ready)
      std::tie(most_ready, last_arrival) = std::pair(result.ready, now);
    if (result.enough) {
      const bool awaited = first ? result.ready < nodes().size() : result.expected > 0;
      return !awaited || now >= last_arrival + kWaitForSpares;
    }
    if (now < limit) return false;
    throw MachineFailure("the cluster is not ready: " + result.missing +
                         "; --wait gives it longer");
  });
  options_.progress(task, nodes().size(), nodes().size());
  return result;
}

// The patience is for each piece, so large settings take as long as the link needs.
void ClusterSession::publish(const RunSettings& settings) {
  StoreClient store(cluster_.layout(), cluster_.keys_of(kOperator));
  bool published = false;
  Worker worker(loop_);
  const Subscription on_exit(nullptr, [&](void* /*nothing*/) { store.cancel(); });
  worker.submit([&] { begin_run(store, settings, options_.patience); }, [&] { published = true; });
  try {
    await([&] {
      unhindered_state();
      return published;
    });
  } catch (const StoreUnreachable& failure) {
    const std::string missing = state().missing;
    throw MachineFailure(missing.empty() ? failure.what()
                                         : "the store does not answer: " + missing);
  }
}

}  // namespace layercast::inline control
