#include "core/channel/loss_trace.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/base/error.h"

namespace layercast::inline channel {

std::uint8_t fate_after(double delay_ms) {
  if (delay_ms > kLongestDelayMs) return kLostPacket;
  // Times are rounded where they are written down, and receivers wait for far more than that.
  const double steps = std::ceil(delay_ms / kDelayStepMs - 0.01);
  return steps > 1 ? static_cast<std::uint8_t>(steps) : kHeardPacket;
}

LossTrace::LossTrace(std::vector<std::uint8_t> fates, std::string source)
    : lost_(std::move(fates)), source_(std::move(source)) {
  ensure(!lost_.empty());
  delay_ms_ = delay_ms_of(std::ranges::max(lost_));
  if (delay_ms_ > 0) {
    fates_ = lost_;
    for (std::uint8_t& fate : lost_) fate = fate == kLostPacket;
  }
  std::size_t outage = 0;
  for (const std::uint8_t fate : lost_) {
    outage = fate != 0 ? outage + 1 : 0;
    losses_ += fate;
    outages_ += outage == 1;
    longest_outage_ = std::max(longest_outage_, outage);
  }
}

}  // namespace layercast::inline channel
