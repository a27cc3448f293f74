#include "cluster/feed/host_feed.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "cluster/feed/feed_server.h"
#include "cluster/feed/guide_links.h"
#include "cluster/feed/protocol/feed_link.h"
#include "cluster/feed/protocol/known_run.h"
#include "cluster/feed/stripes.h"
#include "cluster/feed/time_links.h"
#include "cluster/feed/uplink/awake_clock.h"
#include "cluster/feed/uplink/uplink.h"
#include "core/base/error.h"

namespace layercast::inline feed {
namespace {

// Nothing paces datagrams, so a fetch fits a usual socket buffer unless distance demands more. And
// on a TCP link that has been idle, more would hold up everything behind it.
constexpr std::size_t kFetchBytes = 200'000;

struct RelayCounters {
  Metrics& metrics;
  Counter& received = metrics.counter("feed_bundles_received_total", "New bundles");
  Counter& repeated = metrics.counter("feed_bundles_repeated_total", "Bundles held already");
  Counter& differing =
      metrics.counter("feed_bundles_differing_total", "Bundles held already, with other bytes");
  Counter& expired =
      metrics.counter("feed_bundles_expired_total", "Bundles dropped after their air time");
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
        run_(context,
             {.run_began = [this] { begin_run(); }, .time_learnt = [this] { beat_after({}); }}),
        server_(context, run_, handlers_.child_unsaved),
        time_links_(context, run_),
        awake_(BootClock::now()),
        uplink_(context.self.index, places_.places_for(context.self.index), awake()) {
    if (std::ranges::none_of(uplink_.links(), &NodeId::is_tower)) {
      guides_.emplace(context, run_, [this] { return connected_at(RoleKind::kHost) != Instant(); });
    }
    beat();
  }

  KnownRun& run() { return run_; }
  const Uplink& uplink() const { return uplink_; }
  const Heard& heard() const { return heard_; }
  // Only its parents in the run's tree remember how far its last process got. As after any start,
  // they get kSilence to answer before it goes on without them.
  bool is_finding_its_place() const { return moved_at_.has_value(); }
  RangeSet lacking() const { return needs(BootClock::now()).missing; }
  RangeSet take_children() { return server_.take_children(); }
  void set_progress(HostProgress progress) {
    if (std::exchange(progress_, progress) != progress) tell_progress();
  }
  std::uint32_t remembered_progress() { return remembered_progress_[run_.id()]; }

  Instant connected_at(RoleKind role) const {
    Instant latest;
    for (const auto& [id, parent] : parents_) {
      if (id.role == role) latest = std::max(latest, parent.link().connected_at());
    }
    return latest;
  }

  void ask_time() {
    const Instant now = BootClock::now();
    if (now < time_asked_at_ + kBeat) return;
    time_asked_at_ = now;
    for (auto& [id, parent] : parents_) parent.ask_time(now);
    time_links_.ask_time(now);
  }

 private:
  Instant awake() const { return awake_.read(BootClock::now()); }

  void begin_run() {
    server_.begin_run();
    uplink_.begin_run();
    furthest_when_heard_ = 0;
    progress_ = {};
    first_played_.reset();
    told_.clear();
    if (must_move()) moved_at_ = awake();
    beat_after({});
    handlers_.run_began(run_.fixed()->settings);
  }

  bool must_move() const {
    const TreePlaces& next = run_.places();
    const std::uint32_t host = context_.self.index;
    const auto changes_hands = [&](NodeId id) { return next.swapped(id) != places_.swapped(id); };
    return changes_hands({RoleKind::kHost, host}) ||
           next.parents_of(host) != places_.parents_of(host) ||
           std::ranges::any_of(uplink_.links(), changes_hands);
  }

  // Not from within a link's handler, since it may close them all.
  void take_place() {
    if (places_ == run_.places()) return;
    const bool moves = must_move();
    places_ = run_.places();
    if (!moves) return;
    const std::uint32_t host = context_.self.index;
    parents_.clear();
    stripes_.clear();
    uplink_ = Uplink(places_.swapped(host), places_.places_for(host), awake());
    moved_at_ = awake();
  }

  void beat_after(Duration delay) {
    timer_ = context_.loop.after(delay, [this] { beat(); });
  }

  void beat() {
    const Instant now = BootClock::now();
    awake_.mark(now);
    take_place();
    if (moved_at_ && awake() - *moved_at_ >= kSilence) moved_at_.reset();
    for (const auto& [id, parent] : parents_) {
      uplink_.heard_bytes(id, awake_.read(now) - (now - parent.link().heard_at()));
      uplink_.machine_answered(id, awake_.read(now) - (now - parent.link().machine_answered_at()));
    }
    uplink_.review(awake());
    relink();
    for (auto& [id, parent] : parents_) parent.tend(now);
    tell_progress();
    time_links_.tend(now);
    steer();
    server_.beat(now);
    beat_after(kBeat);
  }

  void tell_progress() {
    for (auto& [id, parent] : parents_) {
      if (parent.is_in_step() && std::exchange(told_[id], progress_) != progress_) {
        parent.send(progress_);
      }
    }
  }

  Needs needs(Instant now) const {
    if (!run_.clock()) return {};
    const FeedSchedule& schedule = run_.fixed()->schedule;
    const RangeSet wanted({run_.oldest_useful(now), schedule.end()});
    return {
        .missing = wanted.without(server_.window().held()),
        .long_due = schedule.next_to_send(run_.clock()->at_least(now) - kSilence),
        .portion = schedule.slots_in(kFetchBytes),
        .slots_per_second =
            schedule.timeline().slots() / to_seconds(schedule.timeline().frame_length()),
        .awaited = server_.has_readers() ? 0 : schedule.first_slot_of(first_played_.value_or(0))};
  }

  void relink() {
    const std::vector<NodeId> wanted = uplink_.links();
    if (run_.fixed() || heard_.anybody != Instant() ||
        std::ranges::any_of(wanted, &NodeId::is_tower)) {
      guides_.reset();
    }
    const auto is_unwanted = [&](const auto& entry) {
      return std::ranges::count(wanted, entry.first) == 0;
    };
    std::erase_if(parents_, is_unwanted);
    std::erase_if(stripes_, is_unwanted);
    for (const NodeId id : wanted) {
      if (!parents_.contains(id)) dial(id);
    }
    for (const NodeId id : uplink_.stale_links(awake())) parents_.at(id).link().renew();
  }

  const Node& node_of(NodeId id) const {
    const NodeId node = places_.swapped(id);
    return *(node.is_tower() ? context_.layout.find(name_of(node))
                             : context_.layout.host(node.index));
  }

  void dial(NodeId id) {
    FeedLink::Handlers handlers{
        .received = [this, id](FeedMessage message,
                               std::string_view bytes) { receive(id, std::move(message), bytes); },
        .closed =
            [this, id] {
              uplink_.closed(id);
              told_.erase(id);
              stripes_.erase(id);
              steer();
            }};
    std::unique_ptr<Link> link = context_.network.dial(node_of(id), kFeedService, {});
    link->allow_datagrams();
    parents_.try_emplace(id, run_, context_.metrics, std::move(link), FeedLink::Peer::kParent,
                         std::move(handlers));
    told_.erase(id);
    counters_.dials.Increment();
  }

  // A few more slots that were long due may come from a relay that was cut off just after this
  // host. A tower's mere heartbeat is no news either, since it may be cut off along with the host.
  bool has_news(SlotNumber long_due) const {
    if (!run_.clock()) return uplink_.supply() != Supply::kNone;
    const SlotNumber furthest = uplink_.furthest();
    if (furthest <= furthest_when_heard_) return false;
    const FeedSchedule& schedule = run_.fixed()->schedule;
    return furthest > long_due ||
           schedule.send_time(furthest) - schedule.send_time(furthest_when_heard_) > kSilence;
  }

  void steer() {
    if (!first_played_ && run_.clock() && handlers_.first_played)
      first_played_ = handlers_.first_played(run_.fixed()->settings.scenario, *run_.clock());
    const std::optional<NodeId> before = uplink_.source();
    const Needs wanted = needs(BootClock::now());
    for (Order& order : uplink_.steer(wanted, awake())) {
      parents_.at(order.to).send(std::move(order.request));
    }
    if (has_news(wanted.long_due)) {
      heard_.news = BootClock::now();
      furthest_when_heard_ = uplink_.furthest();
    }
    if (uplink_.source() != before) {
      spdlog::info("reading from {}", name_of(places_.swapped(*uplink_.source())));
      counters_.switches.Increment();
    }
    server_.set_supply(uplink_.supply(), uplink_.on_detour(), uplink_.are_towers_down());
  }

  void receive(NodeId from, FeedMessage message, std::string_view bytes) {
    heard_.anybody = BootClock::now();
    if (run_.fixed() ? parents_.at(from).is_in_step() : message.run != 0)
      heard_.guide = heard_.anybody;
    const bool same_run = run_.fixed() && message.run == run_.id();
    if (auto* heartbeat = std::get_if<Heartbeat>(&message.body)) {
      if (!same_run) heartbeat->held = {};
      std::uint32_t& remembered = remembered_progress_[message.run];
      remembered = std::max(remembered, heartbeat->progress);
      if (places_ == run_.places()) moved_at_.reset();
      if (heartbeat->wants_stripes) {
        stripes_[from].dial(context_.network, node_of(from),
                            std::bind_front(&FeedLink::receive, &parents_.at(from)));
      }
      uplink_.heard(from, std::move(*heartbeat), awake());
      steer();
    } else if (auto* bundle = std::get_if<Bundle>(&message.body)) {
      if (!same_run) return counters_.foreign.Increment();
      if (!run_.fixed()->schedule.fits(*bundle)) throw BadInput("a bundle does not fit the run");
      uplink_.delivered(from, bundle->slots(), awake());
      take(std::move(*bundle), bytes);
    } else {
      throw BadInput("a parent sent what only a child may");
    }
  }

  void take(Bundle bundle, std::string_view bytes) {
    if (bundle.first_slot < run_.oldest_useful(BootClock::now())) {
      return counters_.expired.Increment();
    }
    const std::string* held = server_.window().find(bundle.first_slot);
    if (held == nullptr) {
      counters_.received.Increment();
      server_.publish(bundle.slots(), std::string(bytes));
    } else if (*held == bytes) {
      return counters_.repeated.Increment();
    } else {
      counters_.differing.Increment();
    }
    handlers_.bundle_arrived(std::move(bundle));
  }

  NodeContext context_;
  FeedHandlers handlers_;
  RelayCounters counters_;
  KnownRun run_;
  FeedServer server_;
  TimeLinks time_links_;
  AwakeClock awake_;
  TreePlaces places_ = run_.places();  // Those that the uplink and the parents go by.
  std::optional<Instant> moved_at_;
  Uplink uplink_;
  std::map<NodeId, FeedLink> parents_;
  std::map<NodeId, Stripes> stripes_;
  std::optional<GuideLinks> guides_;
  Heard heard_;
  SlotNumber furthest_when_heard_ = 0;
  Instant time_asked_at_;
  HostProgress progress_;
  std::optional<std::uint32_t> first_played_;
  std::map<NodeId, HostProgress> told_;
  std::map<RunId, std::uint32_t> remembered_progress_;
  Subscription timer_;
};

HostFeed::HostFeed(const NodeContext& context, FeedHandlers handlers)
    : relay_(std::make_unique<Relay>(context, std::move(handlers))) {}

HostFeed::~HostFeed() = default;

bool HostFeed::ready() const {
  return relay_->run().fixed() && !relay_->is_finding_its_place() && is_supplied();
}

std::optional<RunClock> HostFeed::clock() const {
  return relay_->is_finding_its_place() ? std::nullopt : relay_->run().clock();
}

std::vector<ClockReading> HostFeed::readings_for(RunId earlier) const {
  return relay_->run().readings_for(earlier, BootClock::now());
}

std::optional<RunOnAir> HostFeed::on_air() const { return relay_->run().on_air(BootClock::now()); }

void HostFeed::note_own_disk(std::uint64_t serial) { relay_->run().note_own_disk(serial); }

bool HostFeed::is_disk_behind() const { return relay_->run().is_disk_behind(); }

bool HostFeed::predates_start() const { return relay_->run().predates_start(); }

const LeapRecord& HostFeed::leaps() const { return relay_->run().leaps(); }

std::vector<ClockReading> HostFeed::readings() const {
  return relay_->run().readings(BootClock::now());
}

bool HostFeed::is_supplied() const { return relay_->uplink().supply() != Supply::kNone; }

RangeSet HostFeed::lacking() const { return relay_->lacking(); }

const HostFeed::Heard& HostFeed::heard() const { return relay_->heard(); }

Instant HostFeed::connected_at(RoleKind role) const { return relay_->connected_at(role); }

void HostFeed::ask_time() { relay_->ask_time(); }

RangeSet HostFeed::take_children() { return relay_->take_children(); }

void HostFeed::set_progress(HostProgress progress) { relay_->set_progress(progress); }

std::uint32_t HostFeed::remembered_progress() const { return relay_->remembered_progress(); }

}  // namespace layercast::inline feed
