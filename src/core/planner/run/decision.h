// All that the search decides for a run, which is stored with it as the planner's hint.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/planner/segment/policy.h"

namespace layercast::inline planner {

struct Decision {
  Policy policy;
  std::optional<std::uint32_t> min_budget;
  std::optional<std::uint32_t> peak_budget;
  // For each group, the share of its judged phones that reach the target on the true channels, in
  // the segments in which it is sent.
  std::vector<double> successes_when_sent;
};

// Every number survives the round trip exactly.
std::string serialize(const Decision& decision);

// Nothing for the hint of an older planner, which only saved it work. Throws BadInput unless the
// text is that, or a decision for a problem like this one.
std::optional<Decision> parse_decision(std::string_view text, const Problem& problem);

// The hints for the segments of planned events travel within the run's.
std::string with_event_hints(std::string hint, const std::vector<std::string>& of_events);
// So many, all empty if the hint is. Throws BadInput if it has another number.
std::vector<std::string> event_hints(std::string_view hint, std::size_t count);

}  // namespace layercast::inline planner
