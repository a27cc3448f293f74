#include "core/channel/loss_trace.h"

#include <algorithm>
#include <utility>

#include "core/base/error.h"

namespace layercast::inline channel {

LossTrace::LossTrace(std::vector<std::uint8_t> lost, std::string source)
    : lost_(std::move(lost)), source_(std::move(source)) {
  ensure(!lost_.empty());
  std::size_t outage = 0;
  for (const std::uint8_t fate : lost_) {
    outage = fate != 0 ? outage + 1 : 0;
    losses_ += fate;
    outages_ += outage == 1;
    longest_outage_ = std::max(longest_outage_, outage);
  }
}

}  // namespace layercast::inline channel
