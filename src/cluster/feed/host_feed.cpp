#include "cluster/feed/host_feed.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "cluster/feed/feed_server.h"
#include "cluster/feed/protocol/feed_link.h"
#include "cluster/feed/protocol/known_run.h"
#include "cluster/feed/uplink/awake_clock.h"
#include "core/base/error.h"

namespace layercast::inline feed {
namespace {

using namespace std::chrono_literals;

// Longer than it takes to notice that the way to the towers is lost.
constexpr Duration kRecent = 1s;
constexpr Duration kEvidenceLife = 1min;

struct RelayCounters {
  Metrics& metrics;
  Counter& received = metrics.counter("feed_bundles_received_total", "New bundles");
  Counter& repeated = metrics.counter("feed_bundles_repeated_total", "Bundles held already");
  Counter& differing =
      metrics.counter("feed_bundles_differing_total", "Bundles held already, with other bytes");
  Counter& expired =
      metrics.counter("feed_bundles_expired_total", "Bundles dropped after their deadline");
  Counter& foreign = metrics.counter("feed_bundles_foreign_total", "Bundles of another run");
  Counter& switches = metrics.counter("feed_switches_total", "Changes of the node read from");
  Counter& dials = metrics.counter("feed_candidates_total", "Nodes taken on as candidates");
};

}  // namespace

// Carries out what Uplink decides, and passes each new bundle to the children and the host.
class HostFeed::Relay {
 public:
  Relay(const NodeContext& context, FeedHandlers handlers)
      : context_(context),
        handlers_(std::move(handlers)),
        counters_{context.metrics},
        run_(context.metrics,
             {.run_began = [this] { begin_run(); }, .time_learnt = [this] { beat_after(0s); }}),
        server_(context, run_),
        awake_(BootClock::now()),
        uplink_(context.self.index, context.layout.with_role(RoleKind::kHost).size(), awake()) {
    beat();
  }

  const KnownRun& run() const { return run_; }
  const Uplink& uplink() const { return uplink_; }

 private:
  Instant awake() const { return awake_.read(BootClock::now()); }

  void begin_run() {
    server_.begin_run();
    uplink_.begin_run();
    beat_after(0s);
    handlers_.run_began(run_.fixed()->settings);
  }

  void beat_after(Duration delay) {
    timer_ = context_.loop.after(delay, [this] { beat(); });
  }

  void beat() {
    const Instant now = BootClock::now();
    awake_.mark(now, run_.beat(now));
    uplink_.review(position(now), awake());
    relink();
    for (auto& [id, parent] : parents_) parent.tend(now);
    steer();
    server_.beat(now);
    beat_after(run_.beat(now));
  }

  AirPosition position(Instant now) const {
    if (!run_.clock()) return {};
    const FeedSchedule& schedule = run_.fixed()->schedule;
    const Duration time = run_.clock()->at_least(now);
    return {.time = time,
            .recent = {schedule.next_slot(time - kRecent), schedule.next_slot(time)},
            .forgotten = schedule.oldest_useful(time - kEvidenceLife)};
  }

  void relink() {
    const std::vector<NodeId> wanted = uplink_.links();
    std::erase_if(parents_,
                  [&](const auto& entry) { return std::ranges::count(wanted, entry.first) == 0; });
    for (const NodeId id : wanted) {
      if (!parents_.contains(id)) dial(id);
    }
  }

  void dial(NodeId id) {
    FeedLink::Handlers handlers{
        .received = [this, id](const FeedMessage& message,
                               std::string_view bytes) { receive(id, message, bytes); },
        .closed =
            [this, id] {
              uplink_.closed(id);
              steer();
            }};
    const Node& node = *context_.layout.find(name_of(id));
    std::unique_ptr<Link> link = context_.network.dial(node, kFeedService, {});
    link->allow_datagrams();
    parents_.try_emplace(id, run_, context_.metrics, std::move(link), FeedLink::Peer::kParent,
                         std::move(handlers));
    counters_.dials.Increment();
  }

  void steer() {
    const Range wanted{run_.oldest_useful(BootClock::now()),
                       run_.fixed() ? run_.fixed()->schedule.end() : 0};
    const std::optional<NodeId> before = uplink_.source();
    for (Order& order : uplink_.steer(wanted, server_.window().held(), awake())) {
      parents_.at(order.to).send(std::move(order.request));
    }
    if (uplink_.source() != before) {
      spdlog::info("reading from {}", name_of(*uplink_.source()));
      counters_.switches.Increment();
    }
    server_.set_supply(uplink_.supply(), uplink_.on_detour());
  }

  void receive(NodeId from, const FeedMessage& message, std::string_view bytes) {
    const bool same_run = run_.fixed() && message.run == run_.id();
    if (const auto* heartbeat = std::get_if<Heartbeat>(&message.body)) {
      Heartbeat news = *heartbeat;
      if (!same_run) news.held = {};
      uplink_.heard(from, std::move(news), awake());
      steer();
    } else if (const auto* bundle = std::get_if<Bundle>(&message.body)) {
      if (!same_run) return counters_.foreign.Increment();
      if (!run_.fixed()->schedule.fits(*bundle)) throw BadInput("a bundle does not fit the run");
      uplink_.delivered(from, bundle->slots(), awake());
      take(*bundle, bytes);
    } else {
      throw BadInput("a parent sent what only a child may");
    }
  }

  void take(const Bundle& bundle, std::string_view bytes) {
    if (bundle.first_slot < run_.oldest_useful(BootClock::now())) {
      return counters_.expired.Increment();
    }
    const std::string* held = server_.window().find(bundle.first_slot);
    if (held == nullptr) {
      counters_.received.Increment();
      server_.publish(bundle.slots(), std::string(bytes));
      deliver(bundle, nullptr);
    } else if (*held == bytes) {
      counters_.repeated.Increment();
    } else {
      counters_.differing.Increment();
      const FeedMessage earlier = parse_feed_message(*held);
      deliver(bundle, &std::get<Bundle>(earlier.body));
    }
  }

  void deliver(const Bundle& bundle, const Bundle* earlier) const {
    for (std::size_t i = 0; i < bundle.packets.size(); ++i) {
      if (earlier != nullptr && earlier->packets[i] == bundle.packets[i]) continue;
      handlers_.slot_arrived(bundle.first_slot + i, as_bytes(bundle.packets[i]));
    }
  }

  NodeContext context_;
  FeedHandlers handlers_;
  RelayCounters counters_;
  KnownRun run_;
  FeedServer server_;
  AwakeClock awake_;
  Uplink uplink_;
  std::map<NodeId, FeedLink> parents_;
  Subscription timer_;
};

HostFeed::HostFeed(const NodeContext& context, FeedHandlers handlers)
    : relay_(std::make_unique<Relay>(context, std::move(handlers))) {}

HostFeed::~HostFeed() = default;

bool HostFeed::ready() const {
  return relay_->run().fixed() && relay_->uplink().supply() != Supply::kNone;
}

std::optional<RunClock> HostFeed::clock() const { return relay_->run().clock(); }

FeedEvidence HostFeed::evidence(const RangeSet& missing) const {
  return relay_->uplink().evidence(missing);
}

std::vector<Outage> HostFeed::outages() const { return relay_->uplink().outages(); }

}  // namespace layercast::inline feed
