#include "core/channel/loss_trace.h"

#include <algorithm>
#include <utility>

#include "core/base/error.h"

namespace layercast::inline channel {

LossTrace::LossTrace(std::vector<std::uint8_t> lost)
    : lost_(std::move(lost)), losses_(std::ranges::count(lost_, 1)) {
  ensure(!lost_.empty());
}

}  // namespace layercast::inline channel
