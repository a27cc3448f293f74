#include "cluster/feed/feed_server.h"

#include <algorithm>
#include <set>
#include <tuple>
#include <utility>

#include "cluster/feed/stripes.h"
#include "cluster/feed/timing.h"
#include "cluster/feed/uplink/tree.h"
#include "core/base/error.h"
#include "os/random_id.h"

namespace layercast::inline feed {
namespace {

constexpr std::size_t kLeastBacklogLimit = 1 << 20;

}  // namespace

struct FeedServer::Child {
  std::optional<std::uint32_t> index;
  std::optional<FeedLink> link;
  bool seated = false;
  bool streaming = false;
  std::uint64_t answered = 0;
  Instant last_heartbeat;
  std::set<SlotNumber> sent_as_datagrams;
  Stripes stripes;
  Range unsaved;  // Empty while its batches reach a collector.
  std::uint64_t unsaved_id = 0;

  // A bundle that is wanted a second time takes the sure way.
  void send(SlotNumber first_slot, ShardedMessage& bundle) {
    if (!sent_as_datagrams.contains(first_slot) && link->link().send_datagrams(bundle)) {
      sent_as_datagrams.insert(first_slot);
    } else if (!stripes.send(bundle.message())) {
      link->link().send(bundle.message());
    }
  }

  void forget_before(SlotNumber slot) {
    sent_as_datagrams.erase(sent_as_datagrams.begin(), sent_as_datagrams.lower_bound(slot));
  }
};

FeedServer::FeedServer(const NodeContext& context, KnownRun& run, Unsaved unsaved)
    : context_(context),
      run_(run),
      unsaved_(std::move(unsaved)),
      sent_(context.metrics.counter("feed_bundles_sent_total", "Bundles streamed to children")),
      fetched_(context.metrics.counter("feed_bundles_fetched_total",
                                       "Bundles sent to children that asked for their holes")),
      skipped_(context.metrics.counter("feed_bundles_skipped_total",
                                       "Bundles not streamed to a child that was too far behind")),
      streams_(context.metrics.gauge("feed_streams", "Children that read from this node")),
      progress_(context.loop, context.data_directory),
      service_(context.network.serve(
          kFeedService, [this](std::unique_ptr<Link> link) { accept(std::move(link)); })),
      stripe_service_(context.network.serve(
          kStripeService, [this](std::unique_ptr<Link> link) { accept_stripe(std::move(link)); })) {
}

FeedServer::~FeedServer() = default;

void FeedServer::begin_run() {
  window_ = {};
  for (const auto& [index, child] : children_) {
    child->sent_as_datagrams.clear();
    child->unsaved = {};
    // A child that has restarted too needs this before it learns the run.
    if (index && progress_.of(run_.id(), *index) > 0) send_heartbeat(*child, BootClock::now());
  }
}

void FeedServer::accept(std::unique_ptr<Link> link) {
  std::optional<std::uint32_t> index;
  if (link->peer() != kOperator) {
    const Node* node = context_.layout.certified(link->peer());
    if (node == nullptr || node->role != RoleKind::kHost) {
      return refused_feed_links(context_.metrics).Increment();
    }
    index = node->index;
    // A host that dials again has given its old link up.
    if (const auto old = children_.find(index); old != children_.end()) end_unsaved(*old->second);
    children_.erase(index);
  }
  Child& child = *children_.emplace(index, std::make_unique<Child>())->second;
  child.index = index;
  const auto received = [this, &child](const FeedMessage& message, std::string_view /*bytes*/) {
    handle(child, message);
  };
  child.link.emplace(run_, context_.metrics, std::move(link), FeedLink::Peer::kChild,
                     FeedLink::Handlers{.received = received});
  assign_seats();
  send_heartbeat(child, BootClock::now());
}

void FeedServer::accept_stripe(std::unique_ptr<Link> link) {
  const Node* node = context_.layout.certified(link->peer());
  if (node == nullptr || node->role != RoleKind::kHost) {
    return refused_feed_links(context_.metrics).Increment();
  }
  const auto child = children_.find(node->index);
  if (child != children_.end()) child->second->stripes.accept(std::move(link));
}

// A link outlasts the lead, so a child that has fallen silent gets a seat only if one is left.
void FeedServer::assign_seats() {
  const bool seats_are_few = context_.self.role == RoleKind::kTower;
  const Instant now = BootClock::now();
  std::vector<std::tuple<bool, std::uint32_t, Child*>> queue;
  for (const auto& [index, child] : children_) {
    if (!index) {
      child->seated = true;
      continue;
    }
    const bool silent = now - child->link->link().heard_at() > 2 * kSilence;
    queue.emplace_back(silent, run_.places().swapped(*index), child.get());
  }
  std::ranges::sort(queue);
  std::uint32_t taken = 0;
  for (const auto& [silent, place, child] : queue) {
    const bool seated = !seats_are_few || taken++ < kTowerSeats;
    if (seated && !child->seated) child->link->link().allow_datagrams();
    child->seated = seated;
  }
}

void FeedServer::handle(Child& child, const FeedMessage& message) {
  if (const auto* told = std::get_if<HostProgress>(&message.body)) {
    if (child.index && run_.fixed() && message.run == run_.id()) note_progress(child, *told);
    return;
  }
  const auto* request = std::get_if<FeedRequest>(&message.body);
  if (request == nullptr) throw BadInput("a child sent what only a parent may");
  child.streaming = request->stream;
  child.answered = request->number;
  if (child.seated && message.run == run_.id()) send_fetched(child, request->fetch);
  send_heartbeat(child, BootClock::now());
}

void FeedServer::note_progress(Child& child, HostProgress told) {
  const std::uint32_t segments = run_.fixed()->settings.scenario.segments;
  if (told.next_segment > segments || told.unsaved > told.next_segment) {
    throw BadInput("a child's progress does not fit the run");
  }
  progress_.note(run_.id(), *child.index, told.next_segment);
  if (told.unsaved == 0 || !unsaved_) return end_unsaved(child);
  if (!child.unsaved.empty()) {
    child.unsaved.end = std::max<std::uint64_t>(child.unsaved.end, told.next_segment);
    return;
  }
  child.unsaved = {told.next_segment - told.unsaved, told.next_segment};
  child.unsaved_id = random_id();
  unsaved_(run_.id(), *child.index, child.unsaved, child.unsaved_id, false);
}

void FeedServer::end_unsaved(Child& child) {
  if (child.unsaved.empty()) return;
  unsaved_(run_.id(), *child.index, std::exchange(child.unsaved, {}), child.unsaved_id, true);
}

// Half of the backlog stays free for the stream. The child asks again for the rest.
void FeedServer::send_fetched(Child& child, const RangeSet& slots) {
  for (const SlotNumber first_slot : window_.starts_among(slots)) {
    if (child.link->link().backlog() > backlog_limit() / 2) break;
    ShardedMessage bundle(*window_.find(first_slot));
    child.send(first_slot, bundle);
    fetched_.Increment();
  }
}

void FeedServer::publish(Range slots, std::string bytes) {
  ShardedMessage bundle(window_.add(slots, std::move(bytes)));
  for (const auto& [index, child] : children_) {
    if (!child->streaming || !child->seated) continue;
    if (child->link->link().backlog() > backlog_limit()) {
      skipped_.Increment();
      continue;
    }
    child->send(slots.begin, bundle);
    sent_.Increment();
  }
}

void FeedServer::beat(Instant now) {
  const SlotNumber oldest = run_.oldest_useful(now);
  window_.forget_before(oldest);
  const auto is_gone = [](const auto& entry) { return !entry.second->link->link().is_open(); };
  for (const auto& entry : children_) {
    if (!is_gone(entry)) continue;
    end_unsaved(*entry.second);
    if (entry.first) former_children_.add(Range::only(*entry.first));
  }
  std::erase_if(children_, is_gone);
  assign_seats();
  std::size_t streams = 0;
  for (const auto& [index, child] : children_) {
    child->link->tend(now);
    child->forget_before(oldest);
    streams += child->streaming && child->seated ? 1 : 0;
    // A beat that comes a little early must not put the heartbeat off by a whole one.
    if (now - child->last_heartbeat >= kBeat * 3 / 4) send_heartbeat(*child, now);
  }
  streams_.Set(static_cast<double>(streams));
}

RangeSet FeedServer::take_children() {
  RangeSet hosts = std::exchange(former_children_, {});
  for (const auto& [index, child] : children_) {
    if (index) hosts.add(Range::only(*index));
  }
  return hosts;
}

void FeedServer::set_supply(Supply supply, bool detour, bool towers_down) {
  if (supply == supply_ && detour == detour_ && towers_down == towers_down_) return;
  supply_ = supply;
  detour_ = detour;
  towers_down_ = towers_down;
  const Instant now = BootClock::now();
  for (const auto& [index, child] : children_) send_heartbeat(*child, now);
}

void FeedServer::send_heartbeat(Child& child, Instant now) {
  Heartbeat heartbeat{.answered = child.answered,
                      .wants_stripes = child.link->link().is_slowed_by_loss()};
  if (child.index) heartbeat.progress = progress_.of(run_.id(), *child.index);
  if (child.seated) {
    heartbeat.supply = supply_;
    heartbeat.detour = detour_;
    heartbeat.towers_down = towers_down_;
    heartbeat.held = window_.held();
  }
  child.link->send(std::move(heartbeat));
  child.last_heartbeat = now;
}

std::size_t FeedServer::backlog_limit() const {
  return std::max(kLeastBacklogLimit, run_.fixed()->schedule.burst_bytes());
}

}  // namespace layercast::inline feed
