// A message that parses must survive the round trip, and be safe for a host to act on.
#include <cstddef>
#include <cstdint>

#include "cluster/feed/clock/clock_estimate.h"
#include "cluster/feed/protocol/feed_schedule.h"
#include "cluster/feed/uplink/uplink.h"
#include "core/base/bytes.h"
#include "core/base/error.h"

namespace layercast {
namespace {

void act_on(const FeedMessage& message) {
  static const FeedSchedule schedule(Scenario{.packet_bytes = 1, .budget = 100});
  const Instant now(std::chrono::hours(1));
  if (const auto* bundle = std::get_if<Bundle>(&message.body)) {
    ensure(!schedule.fits(*bundle) || bundle->slots().end <= schedule.end());
  } else if (const auto* heartbeat = std::get_if<Heartbeat>(&message.body)) {
    Uplink uplink(0, 1, now);
    uplink.heard(uplink.links().front(), *heartbeat, now);
    const Needs needs{RangeSet({0, schedule.end()}), 50, 10};
    uplink.steer(needs, now);
    uplink.review(now + kSilence);
    uplink.steer(needs, now + kSilence);
  } else if (const auto* answer = std::get_if<TimeAnswer>(&message.body)) {
    if (answer->asked > now) return;
    ClockEstimate estimate;
    estimate.learn(*answer, now);
    estimate.hold_over(now);
    ensure(schedule.next_to_send(estimate.clock()->at_most(now)) <= schedule.end());
  }
}

}  // namespace
}  // namespace layercast

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  FeedMessage message;
  try {
    message = parse_feed_message(as_text({data, size}));
  } catch (const BadInput&) {
    return 0;
  }
  const std::string bytes = serialize(message);
  ensure(serialize(parse_feed_message(bytes)) == bytes);
  act_on(message);
  return 0;
}
