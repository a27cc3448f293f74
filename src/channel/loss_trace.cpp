#include "channel/loss_trace.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "base/error.h"

namespace layercast {

LossTrace::LossTrace(std::vector<std::uint8_t> lost)
    : lost_(std::move(lost)), losses_(std::ranges::count(lost_, 1)) {
  ensure(!lost_.empty());
}

std::size_t LossTrace::run_length(std::size_t first, std::size_t most) const {
  const std::string_view ahead = as_text(lost_).substr(first, most);
  return std::min(ahead.find(static_cast<char>(1 - lost_[first])), ahead.size());
}

}  // namespace layercast
