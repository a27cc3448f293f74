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
    const std::size_t number = nodes_.size();
    if (node.role == RoleKind::kTower) towers_.insert(number);
    Link& link = *nodes_.emplace_back(network.dial(node, kTimeService, {}));
    link.set_handlers(
        {.opened = [this, &link] { offer_time(link); },
         .received = [this, number](std::string_view bytes) { receive(number, bytes); },
         .closed = [this, number] { readings_.forget(number); }});
  }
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
      nodes_[node]->send(serialize(FeedMessage{run_, TimeAnswer{question->asked, time, time}}));
      readings_.hold({node, {question->asked, time}});
      ask_towers_soon();
    } else if (const auto* answer = std::get_if<TimeAnswer>(&message.body);
               answer && message.run == run_ && towers_.contains(node)) {
      give(readings_.hear(node, answer->asked - *start_, answer->at_least, time));
      if (lag_.hear(node, answer->at_least, time)) corrected_(*start_ - lag_.lag());
      reminder_ = readings_.awaits_a_second_tower()
                      ? loop_.after(kBeat, [this] { ask_towers_soon(); })
                      : Subscription();
    }
  } catch (const BadInput&) {
    nodes_[node]->drop();
  }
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
