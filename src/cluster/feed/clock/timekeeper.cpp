#include "cluster/feed/clock/timekeeper.h"

#include <string>
#include <utility>

#include "cluster/feed/protocol/message.h"
#include "cluster/feed/timing.h"
#include "core/base/error.h"

namespace layercast::inline feed {
namespace {

// Hosts ask at much the same time, and one question to the towers serves all that came before it.
constexpr Duration kGathering = std::chrono::milliseconds(1);

}  // namespace

Timekeeper::Timekeeper(Loop& loop, Network& network, const Layout& layout, RunId run)
    : loop_(loop), run_(run) {
  for (const Node& node : layout.nodes) {
    if (node.role != RoleKind::kTower && node.role != RoleKind::kHost) continue;
    if (node.role == RoleKind::kTower) towers_.insert(nodes_.size());
    serve(network.dial(node, kTimeService, {}));
  }
}

void Timekeeper::serve(std::unique_ptr<Link> dialled) {
  const std::size_t number = nodes_.size();
  Link& link = *nodes_.emplace_back(std::move(dialled));
  link.set_handlers({.opened = [this, &link] { offer_time(link); },
                     .received = [this, number](std::string_view bytes) { receive(number, bytes); },
                     .closed = [this, number] { readings_.forget(number); }});
}

void Timekeeper::start_at(Instant start, std::function<void(Instant)> corrected) {
  corrected_ = std::move(corrected);
  start_ = start;
  for (const std::unique_ptr<Link>& node : nodes_) offer_time(*node);
}

void Timekeeper::offer_time(Link& node) const {
  node.send(serialize(FeedMessage{run_, Hello{.knows_time = start_.has_value()}}));
}

void Timekeeper::receive(std::size_t node, std::string_view bytes) {
  try {
    const FeedMessage message = parse_feed_message(bytes);
    if (!start_) return;
    const Duration time = BootClock::now() - *start_;
    if (const auto* question = std::get_if<TimeQuestion>(&message.body)) {
      const TimeAnswer own{.asked = question->asked,
                           .at_least = time + lag_.at_least(),
                           .at_most = time + lag_.at_most(),
                           .kept_since = corrected_at_};
      nodes_[node]->send(serialize(FeedMessage{run_, own}));
      readings_.hold({node, {own.asked, own.at_most}});
      ask_towers_soon();
    } else if (const auto* answer = std::get_if<TimeAnswer>(&message.body);
               answer && message.run == run_ && towers_.contains(node)) {
      hear(node, *answer);
    }
  } catch (const BadInput&) {
    nodes_[node]->drop();
  }
}

void Timekeeper::hear(std::size_t tower, const TimeAnswer& answer) {
  const Duration asked = answer.asked - *start_;
  const Duration now = BootClock::now() - *start_;
  const Duration lag_before = lag_.at_least();
  if (lag_.hear(tower, answer, asked, now)) {
    readings_.drop_all();
    corrected_at_ = now + lag_.at_most();
  }
  if (lag_.at_least() != lag_before) corrected_(*start_ - lag_.at_least());
  give(readings_.hear(tower, asked + lag_.at_most(), answer.at_least, now + lag_.at_most()));
  reminder_ = readings_.awaits_a_second_tower() ? loop_.after(kBeat, [this] { ask_towers_soon(); })
                                                : Subscription();
}

void Timekeeper::ask_towers_soon() {
  if (std::exchange(will_ask_, true)) return;
  next_question_ = loop_.after(kGathering, [this] {
    will_ask_ = false;
    const std::string question = serialize(FeedMessage{run_, TimeQuestion{BootClock::now()}});
    for (const std::size_t tower : towers_) nodes_[tower]->send(question);
  });
}

void Timekeeper::give(const std::vector<HeldReadings::Held>& readings) const {
  for (const auto& [node, reading] : readings) {
    nodes_[node]->send(serialize(FeedMessage{run_, reading}));
  }
}

}  // namespace layercast::inline feed
