#include "feed/relay.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

// Longer than it takes to notice that the way to the towers is lost.
constexpr Duration kRecent = 1s;
constexpr Duration kEvidenceLife = 1min;

}  // namespace

Relay::Relay(const NodeContext& context, KnownRun& run, Stripe stripe, SlotArrived slot_arrived)
    : context_(context),
      run_(run),
      stripe_(stripe),
      slot_arrived_(std::move(slot_arrived)),
      counters_{context.metrics},
      server_(context, run, stripe),
      awake_(BootClock::now()),
      uplink_(stripe.place_of(context.self.index), stripe.hosts, awake()) {}

void Relay::begin_run() {
  server_.begin_run();
  uplink_.begin_run();
}

void Relay::beat() {
  const Instant now = BootClock::now();
  awake_.mark(now, run_.beat(now));
  uplink_.review(position(now), awake());
  relink();
  for (auto& [id, parent] : parents_) parent.tend(now);
  steer();
  server_.beat(now);
}

std::string Relay::name(NodeId id) const {
  return name_of(id.is_tower() ? id : NodeId{id.role, stripe_.host_at(id.index)});
}

AirPosition Relay::position(Instant now) const {
  if (!run_.clock()) return {};
  const AirSchedule& schedule = run_.fixed()->schedule;
  const Duration time = run_.clock()->at_least(now);
  return {.recent = {schedule.next_slot(time - kRecent), schedule.next_slot(time)},
          .forgotten = schedule.oldest_useful(time - kEvidenceLife)};
}

void Relay::relink() {
  const std::vector<NodeId> wanted = uplink_.links();
  std::erase_if(parents_,
                [&](const auto& entry) { return std::ranges::count(wanted, entry.first) == 0; });
  for (const NodeId id : wanted) {
    if (!parents_.contains(id)) dial(id);
  }
}

void Relay::dial(NodeId id) {
  FeedLink::Handlers handlers{
      .received = [this, id](const FeedMessage& message,
                             std::string_view bytes) { receive(id, message, bytes); },
      .closed =
          [this, id] {
            uplink_.closed(id);
            steer();
          }};
  const Node& node = *context_.layout.find(name(id));
  parents_.try_emplace(id, run_, context_.metrics,
                       context_.network.dial(node, stripe_.service(), {}), FeedLink::Peer::kParent,
                       std::move(handlers));
  counters_.dials.Increment();
}

void Relay::steer() {
  Range wanted;
  if (run_.fixed()) {
    const AirSchedule& schedule = run_.fixed()->schedule;
    wanted = {stripe_.next(schedule, run_.oldest_useful(BootClock::now())), schedule.end()};
  }
  const std::optional<NodeId> before = uplink_.source();
  for (Order& order : uplink_.steer(wanted, server_.window().held(), awake())) {
    parents_.at(order.to).send(std::move(order.request));
  }
  if (uplink_.source() != before) {
    spdlog::info("reading {} from {}", stripe_.service(), name(*uplink_.source()));
    counters_.switches.Increment();
  }
  server_.set_supply(uplink_.supply());
}

void Relay::receive(NodeId from, const FeedMessage& message, std::string_view bytes) {
  const bool same_run = run_.fixed() && message.run == run_.id();
  if (const auto* heartbeat = std::get_if<Heartbeat>(&message.body)) {
    Heartbeat news = *heartbeat;
    if (!same_run) news.held = {};
    uplink_.heard(from, std::move(news), awake());
    steer();
  } else if (const auto* bundle = std::get_if<Bundle>(&message.body)) {
    if (!same_run) return counters_.foreign.Increment();
    const AirSchedule& schedule = run_.fixed()->schedule;
    if (!schedule.fits(*bundle) || !stripe_.carries(schedule, bundle->first_slot)) {
      throw BadInput("a bundle does not fit the run");
    }
    uplink_.delivered(from, stripe_.cover(schedule, bundle->first_slot), awake());
    take(*bundle, bytes);
  } else {
    throw BadInput("a parent sent what only a child may");
  }
}

void Relay::take(const Bundle& bundle, std::string_view bytes) {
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

void Relay::deliver(const Bundle& bundle, const Bundle* earlier) const {
  for (std::size_t i = 0; i < bundle.packets.size(); ++i) {
    if (earlier != nullptr && earlier->packets[i] == bundle.packets[i]) continue;
    slot_arrived_(bundle.first_slot + i, as_bytes(bundle.packets[i]));
  }
}

}  // namespace layercast
