#include "live/probe/probe_listener.h"

#include <algorithm>

#include "core/channel/loss_trace.h"

namespace layercast::inline live {

void ProbeListener::wake(Duration now) {
  if (now - now_ > kLongestPause) writer_.away(now_, now);
  now_ = now;
}

void ProbeListener::hear(ByteView datagram, Duration now) {
  wake(now);
  const std::optional<ProbePacket> packet = parse_probe_datagram(datagram);
  if (!packet) return;
  if (!first_) first_ = packet;
  const ProbeSchedule& schedule = packet->schedule;
  if (schedule.id != first_->schedule.id) {
    has_heard_another_ = true;
    return;
  }
  writer_.heard(now, *packet);
  ++heard_;
  last_heard_ = now;
  latest_sent_ = std::max(latest_sent_, packet->sent_before);
  if (schedule.turns == 0) return;
  const double left_ms =
      static_cast<double>(schedule.turns - packet->turn) * schedule.interval_ms();
  constexpr double kYearMs = 3.2e10;
  const Duration end = now + from_seconds(std::min(left_ms + kLongestDelayMs, kYearMs) / 1000);
  probe_end_ = std::min(probe_end_.value_or(end), end);
}

}  // namespace layercast::inline live
