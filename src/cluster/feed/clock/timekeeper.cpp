#include "cluster/feed/clock/timekeeper.h"

#include "cluster/feed/protocol/message.h"
#include "core/base/error.h"

namespace layercast::inline feed {

Timekeeper::Timekeeper(Loop& /*loop*/, Network& network, const Layout& layout, RunId run,
                       Instant start)
    : run_(run), start_(start) {
  const std::string hello = serialize(FeedMessage{run, Hello{.knows_time = true}});
  for (const Node& node : layout.with_role(RoleKind::kTower)) {
    Link& tower = *towers_.emplace_back(network.dial(node, kTimeService, {}));
    tower.set_handlers(
        {.opened = [&tower, hello] { tower.send(hello); },
         .received = [this, &tower](std::string_view bytes) { answer(tower, bytes); }});
  }
}

void Timekeeper::answer(Link& tower, std::string_view bytes) const {
  try {
    const FeedMessage message = parse_feed_message(bytes);
    if (const auto* question = std::get_if<TimeQuestion>(&message.body)) {
      const Duration time = BootClock::now() - start_;
      tower.send(serialize(FeedMessage{run_, TimeAnswer{question->asked, time, time}}));
    }
  } catch (const BadInput&) {
    tower.drop();
  }
}

}  // namespace layercast::inline feed
