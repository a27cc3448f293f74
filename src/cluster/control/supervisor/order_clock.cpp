#include "cluster/control/supervisor/order_clock.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "cluster/feed/protocol/message.h"
#include "cluster/feed/timing.h"
#include "core/base/error.h"

namespace layercast::inline control {
namespace {

RunClock showing(Duration time, Instant at) { return {at - time, at - time, at}; }

}  // namespace

Duration OrderClock::date(RunId run, Duration sent_at, Instant now) {
  if (std::exchange(run_, run) != run) clock_.reset();
  const Duration time = clock_ ? std::max(sent_at, clock_->at_least(now)) : sent_at;
  clock_ = showing(time, now);
  return time;
}

// This machine may have stood still since a reading, so one from before the last order is void.
void OrderClock::take(RunId run, const ClockReading& reading) {
  if (!clock_ || run != run_ || reading.at < clock_->known_at) return;
  if (reading.at_most < clock_->at_least(reading.at)) clock_ = showing(reading.at_most, reading.at);
}

void OrderClock::serve(std::shared_ptr<Link> link) {
  link->set_handlers({.received = [this](std::string_view bytes) { receive(bytes); }});
  timekeepers_.push_back(std::move(link));
  ask();
}

void OrderClock::ask() {
  timekeepers_.remove_if([](const auto& link) { return !link->is_open(); });
  if (timekeepers_.empty()) return;
  for (const std::shared_ptr<Link>& link : timekeepers_) {
    link->send(serialize(FeedMessage{run_, TimeQuestion{BootClock::now()}}));
  }
  next_question_ = loop_.after(kTimeQuestionGap, [this] { ask(); });
}

void OrderClock::receive(std::string_view bytes) {
  try {
    const FeedMessage message = parse_feed_message(bytes);
    if (const auto* reading = std::get_if<ClockReading>(&message.body)) take(message.run, *reading);
  } catch (const BadInput& error) {
    spdlog::warn("from the operator: {}", error.what());
  }
}

}  // namespace layercast::inline control
