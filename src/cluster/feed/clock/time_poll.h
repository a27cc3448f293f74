// Where a tower has only hosts to ask the time, it takes the median of their answers. So fewer than
// half of them cannot put its clock outside what the others say.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "cluster/feed/clock/clock_estimate.h"

namespace layercast::inline feed {

class TimePoll {
 public:
  // The result, as an answer of this instant, once the poll has been open for kPollOfChildren.
  std::optional<TimeAnswer> hear(const std::string& child, const TimeAnswer& answer, Instant now);

 private:
  std::map<std::string, ClockEstimate> children_;
  Instant opened_at_;
};

}  // namespace layercast::inline feed
